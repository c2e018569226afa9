/* Preloaded library. Adds the seconds in the file CLOCK_OFFSET_FILE, a native 64-bit integer, to CLOCK_REALTIME. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static volatile long long *offset_seconds;
static __typeof__(clock_gettime) *next;

__attribute__((constructor)) static void load_offset(void) {
    offset_seconds = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME && offset_seconds) time->tv_sec += *offset_seconds;
    return result;
}
