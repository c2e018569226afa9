// A preloaded mock of the system clock, the resolver and the disk. Files in MOCK_DIRECTORY control it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int directory = -1;
static int (*read_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void initialize_mock(void) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  directory = open(getenv("MOCK_DIRECTORY"), O_DIRECTORY | O_CLOEXEC);
}

static int has_file(const char *name) { return faccessat(directory, name, F_OK, 0) == 0; }

// The system clock is a year ahead while `ahead` exists.
int clock_gettime(clockid_t id, struct timespec *time) {
  int result = read_clock ? read_clock(id, time) : syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME && has_file("ahead")) time->tv_sec += 365 * 86400;
  return result;
}

// A lookup is logged in `lookups`, and never returns.
int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
  int file = openat(directory, "lookups", O_WRONLY | O_APPEND | O_CREAT, 0600);
  dprintf(file, "%d %s\n", getpid(), host);
  close(file);
  for (;;) pause();
}

// A sync takes 200 ms longer while `slow-disk` exists.
static int sync_file(long call, int file) {
  if (has_file("slow-disk")) usleep(200000);
  return syscall(call, file);
}

int fsync(int file) { return sync_file(SYS_fsync, file); }

int fdatasync(int file) { return sync_file(SYS_fdatasync, file); }
