// Preloaded library that adds CLOCK_OFFSET_SECONDS to CLOCK_REALTIME.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int (*read_clock)(clockid_t, struct timespec *);
static long offset_seconds;
__attribute__((constructor)) static void initialize(void) {
    offset_seconds = atol(getenv("CLOCK_OFFSET_SECONDS"));
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = read_clock ? read_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (!result && clock == CLOCK_REALTIME) time->tv_sec += offset_seconds;
    return result;
}
