// Preloaded library. It counts writes and syncs of files under FAULT_DIRECTORY, and fails them from FAULT_INDEX on.
// FAULT_MODE=full: each write that extends a file gets ENOSPC. FAULT_MODE=once: one operation gets EIO.
// With FAULT_TRIGGER_FILE, the disk is full while that file exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int operation_count;
static int must_fail(int descriptor, long end_offset) {
    char link[64], path[512];
    struct stat status;
    const char *directory = getenv("FAULT_DIRECTORY"), *trigger = getenv("FAULT_TRIGGER_FILE");
    if (!directory || descriptor < 3 || fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path) < 0 || strncmp(path, directory, strlen(directory))) return 0;
    int is_once = !trigger && !strcmp(getenv("FAULT_MODE"), "once"), extends_file = end_offset > status.st_size;
    if (!is_once && !extends_file) return 0;
    if (trigger) return access(trigger, F_OK) ? 0 : (errno = ENOSPC);
    int index = __sync_fetch_and_add(&operation_count, 1), first_index = atoi(getenv("FAULT_INDEX"));
    return (is_once ? index == first_index : index >= first_index) ? (errno = is_once ? EIO : ENOSPC) : 0;
}
ssize_t pwrite64(int descriptor, const void *data, size_t size, off_t offset) { return must_fail(descriptor, offset + size) ? -1 : syscall(SYS_pwrite64, descriptor, data, size, offset); }
ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) { return pwrite64(descriptor, data, size, offset); }
ssize_t write(int descriptor, const void *data, size_t size) { return must_fail(descriptor, 1L << 60) ? -1 : syscall(SYS_write, descriptor, data, size); }
int fsync(int descriptor) { return must_fail(descriptor, 0) ? -1 : syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return must_fail(descriptor, 0) ? -1 : syscall(SYS_fdatasync, descriptor); }
__attribute__((destructor)) static void print_count(void) { fprintf(stderr, "operation_count=%d\n", operation_count); }
