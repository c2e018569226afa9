// Fails writes and syncs of files under DISK_FAULT_DIRECTORY with ENOSPC, from call DISK_FAULT_INDEX on.
// DISK_FAULT_MODE: "all" (every later call), "once" (only that call), "sync" (every later sync, with EIO).
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int call_count;
static int should_fail(int descriptor, int is_sync) {
    char link[64], path[4096];
    const char *directory = getenv("DISK_FAULT_DIRECTORY"), *mode = getenv("DISK_FAULT_MODE");
    if (!directory) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    if (length < (ssize_t)strlen(directory) || strncmp(path, directory, strlen(directory))) return 0;
    if (!strcmp(mode, "sync") && !is_sync) return 0;
    int index = __atomic_fetch_add(&call_count, 1, __ATOMIC_SEQ_CST), first_index = atoi(getenv("DISK_FAULT_INDEX"));
    if (index < first_index || (!strcmp(mode, "once") && index != first_index)) return 0;
    errno = strcmp(mode, "sync") ? ENOSPC : EIO;
    return 1;
}
#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
ssize_t write(int d, const void *b, size_t n) { return should_fail(d, 0) ? -1 : CALL_NEXT(write, d, b, n); }
ssize_t pwrite(int d, const void *b, size_t n, off_t o) { return should_fail(d, 0) ? -1 : CALL_NEXT(pwrite, d, b, n, o); }
ssize_t pwrite64(int d, const void *b, size_t n, off64_t o) { return should_fail(d, 0) ? -1 : CALL_NEXT(pwrite64, d, b, n, o); }
int fsync(int d) { return should_fail(d, 1) ? -1 : CALL_NEXT(fsync, d); }
int fdatasync(int d) { return should_fail(d, 1) ? -1 : CALL_NEXT(fdatasync, d); }
