/* Preloaded into a node. Once the file FAILED_SYNC_TRIGGER exists, one sync of the store's journal
 * returns EIO, and later one sync of the log. No byte is damaged. Each syncfs is logged. */

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <linux/magic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

/* A start syncs the log fewer times, so this sync is that of a vote. */
#define FAILING_LOG_SYNC_NUMBER 12

int fdatasync(int file) {
    static _Atomic int journal_sync_count, log_sync_count;
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (access(getenv("FAILED_SYNC_TRIGGER"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0) {
        int is_log = strstr(path, ".wal") && journal_sync_count > 0;
        if (is_log ? ++log_sync_count == FAILING_LOG_SYNC_NUMBER
                   : strstr(path, ".jnl") && ++journal_sync_count == 1) {
            fprintf(stderr, "injected EIO into %s\n", strrchr(path, '.'));
            errno = EIO;
            return -1;
        }
    }
    return syscall(SYS_fdatasync, file);
}

int syncfs(int file) {
    struct statfs volume;
    int is_in_memory = fstatfs(file, &volume) == 0 && volume.f_type == TMPFS_MAGIC;
    fputs(is_in_memory ? "syncfs in memory\n" : "syncfs on a disk\n", stderr);
    return 0;
}
