/* Preloaded into nodes to skew their wall clock and to fill their disk.
 *
 * FAULT_CONTROL_FILE names a file with one `struct control`, which the fault runner overwrites.
 * FAULT_DATA_DIRECTORY is the directory that can become full, with a trailing slash. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000LL

/* Declares `next`, the C library's own version of `name`. */
#define FIND_NEXT(name)                                          \
    static __typeof__(name) *cached;                             \
    __typeof__(name) *next = __atomic_load_n(&cached, __ATOMIC_RELAXED); \
    if (!next) __atomic_store_n(&cached, next = dlsym(RTLD_NEXT, #name), __ATOMIC_RELAXED)

struct control {
    int64_t clock_offset_ms;
    int64_t is_disk_full;
};

static const struct control no_faults;
static const volatile struct control *control = &no_faults;
static const char *data_directory;

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("FAULT_CONTROL_FILE");
    int file = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void *mapping = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, file, 0);
    data_directory = getenv("FAULT_DATA_DIRECTORY");
    if (mapping == MAP_FAILED || !data_directory) {
        fputs("FAULT_CONTROL_FILE or FAULT_DATA_DIRECTORY is missing or invalid\n", stderr);
        _exit(1);
    }
    close(file);
    control = mapping;
}

/* Sets errno and returns 1 if `file` is in the data directory and that is full. */
static int refuse_write(int file) {
    if (!control->is_disk_full) return 0;
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    if (strncmp(path, data_directory, strlen(data_directory)) != 0) return 0;
    errno = ENOSPC;
    return 1;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    FIND_NEXT(clock_gettime);
    int result = next(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        int64_t nanoseconds = time->tv_sec * NANOSECONDS_PER_SECOND + time->tv_nsec +
                              control->clock_offset_ms * 1000000;
        time->tv_sec = nanoseconds / NANOSECONDS_PER_SECOND;
        time->tv_nsec = nanoseconds % NANOSECONDS_PER_SECOND;
    }
    return result;
}

int statvfs(const char *path, struct statvfs *volume) {
    FIND_NEXT(statvfs);
    int result = next(path, volume);
    if (result == 0 && control->is_disk_full) volume->f_bfree = volume->f_bavail = 0;
    return result;
}

ssize_t write(int file, const void *bytes, size_t size) {
    FIND_NEXT(write);
    return refuse_write(file) ? -1 : next(file, bytes, size);
}

ssize_t writev(int file, const struct iovec *buffers, int count) {
    FIND_NEXT(writev);
    return refuse_write(file) ? -1 : next(file, buffers, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t offset) {
    FIND_NEXT(pwrite64);
    return refuse_write(file) ? -1 : next(file, bytes, size, offset);
}

ssize_t pwritev2(int file, const struct iovec *buffers, int count, off_t offset, int flags) {
    FIND_NEXT(pwritev2);
    return refuse_write(file) ? -1 : next(file, buffers, count, offset, flags);
}
