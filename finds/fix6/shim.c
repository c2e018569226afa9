/* Preloaded into a process to inject faults of its clock, disk and name resolution.
 *
 * FAULT_CONTROL_FILE names a file with one `struct control`, which shim.rs reads and writes.
 * FAULT_DATA_DIRECTORY is the directory that can become full, with a trailing slash. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/magic.h>
#include <netdb.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000LL

/* Declares `next`, the C library's own version of `name`. */
#define FIND_NEXT(name)                                          \
    static __typeof__(name) *cached;                             \
    __typeof__(name) *next = __atomic_load_n(&cached, __ATOMIC_RELAXED); \
    if (!next) __atomic_store_n(&cached, next = dlsym(RTLD_NEXT, #name), __ATOMIC_RELAXED)

/* `Field` in shim.rs describes these, in the same order. */
struct control {
    _Atomic int64_t clock_offset_ms, is_disk_full, sync_delay_ms, is_dns_silent, fails_unlink;
    _Atomic int64_t log_sync_countdown, store_sync_countdown, other_sync_countdown;
    _Atomic int64_t skewed_read_count, full_disk_count, slow_sync_count, silent_lookup_count;
    _Atomic int64_t failed_sync_count, memory_syncfs_count, disk_syncfs_count;
};

static struct control no_faults, *control = &no_faults;
static const char *data_directory;

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("FAULT_CONTROL_FILE");
    int file = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
    void *mapping = mmap(NULL, sizeof(struct control), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    data_directory = getenv("FAULT_DATA_DIRECTORY");
    if (mapping == MAP_FAILED || !data_directory) {
        fputs("FAULT_CONTROL_FILE or FAULT_DATA_DIRECTORY is missing or invalid\n", stderr);
        _exit(1);
    }
    close(file);
    control = mapping;
}

static void read_path(int file, char path[PATH_MAX]) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t size = readlink(link, path, PATH_MAX - 1);
    path[size < 0 ? 0 : size] = 0;
}

static void sleep_ms(int64_t duration_ms) {
    nanosleep(&(struct timespec){duration_ms / 1000, duration_ms % 1000 * 1000000}, NULL);
}

/* Sets errno and returns 1 if `file` is in the data directory and that is full. */
static int refuse_write(int file) {
    if (!control->is_disk_full) return 0;
    char path[PATH_MAX];
    read_path(file, path);
    if (strncmp(path, data_directory, strlen(data_directory)) != 0) return 0;
    control->full_disk_count++;
    errno = ENOSPC;
    return 1;
}

/* Delays a sync of `file`. Sets errno and returns 1 if the sync must fail. */
static int intercept_sync(int file) {
    if (control->sync_delay_ms) {
        sleep_ms(control->sync_delay_ms);
        control->slow_sync_count++;
    }
    if (!control->log_sync_countdown && !control->store_sync_countdown && !control->other_sync_countdown) return 0;
    char path[PATH_MAX];
    read_path(file, path);
    _Atomic int64_t *countdown = strstr(path, ".wal")   ? &control->log_sync_countdown
                                 : strstr(path, ".jnl") ? &control->store_sync_countdown
                                                        : &control->other_sync_countdown;
    int64_t count = *countdown;
    while (count > 0 && !atomic_compare_exchange_weak(countdown, &count, count - 1)) continue;
    if (count == 0 || count > 1) return 0;
    control->failed_sync_count++;
    errno = EIO;
    return 1;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    FIND_NEXT(clock_gettime);
    int result = next(clock, time);
    int64_t offset_ms = control->clock_offset_ms;
    if (result == 0 && clock == CLOCK_REALTIME && offset_ms) {
        int64_t nanoseconds = NANOSECONDS_PER_SECOND + time->tv_nsec + offset_ms % 1000 * 1000000;
        time->tv_sec += offset_ms / 1000 + nanoseconds / NANOSECONDS_PER_SECOND - 1;
        time->tv_nsec = nanoseconds % NANOSECONDS_PER_SECOND;
        control->skewed_read_count++;
    }
    return result;
}

/* Resolves the names under `.invalid` to loopback, and never asks a name server. */
int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    FIND_NEXT(getaddrinfo);
    if (control->is_dns_silent) {
        control->silent_lookup_count++;
        dprintf(STDERR_FILENO, "silent lookup pid=%d host=%s\n", getpid(), host ? host : "");
        while (control->is_dns_silent) sleep_ms(100);
        return EAI_AGAIN;
    }
    struct addrinfo numeric_hints = hints ? *hints : (struct addrinfo){0};
    numeric_hints.ai_flags |= AI_NUMERICHOST;
    return next(host && strstr(host, ".invalid") ? "127.0.0.1" : host, service, &numeric_hints, result);
}

int fsync(int file) {
    FIND_NEXT(fsync);
    return intercept_sync(file) ? -1 : next(file);
}

int fdatasync(int file) {
    FIND_NEXT(fdatasync);
    return intercept_sync(file) ? -1 : next(file);
}

int syncfs(int file) {
    FIND_NEXT(syncfs);
    struct statfs volume;
    int is_in_memory = fstatfs(file, &volume) == 0 && volume.f_type == TMPFS_MAGIC;
    ++*(is_in_memory ? &control->memory_syncfs_count : &control->disk_syncfs_count);
    return next(file);
}

int unlink(const char *path) {
    FIND_NEXT(unlink);
    if (!control->fails_unlink) return next(path);
    errno = EIO;
    return -1;
}

int statvfs(const char *path, struct statvfs *volume) {
    FIND_NEXT(statvfs);
    int result = next(path, volume);
    if (result == 0 && control->is_disk_full) {
        volume->f_bfree = volume->f_bavail = 0;
        control->full_disk_count++;
    }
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
