// Preloaded: gives each process a wall clock of its own, up to a day off, which jumps every 2 s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define DAY 86400

static int (*real)(clockid_t, struct timespec *);
static int skewed;

// The orchestrator keeps the true time, since the judges go by the times in its ledger.
__attribute__((constructor)) static void start(int argc, char **argv) {
  skewed = argc > 2 && !strcmp(argv[1], "internal") && strcmp(argv[2], "orchestrator");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (skewed && !result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    uint64_t mixed = (uint64_t)getpid() * (time->tv_sec / 2) * 0x9e3779b97f4a7c15;
    time->tv_sec += (int64_t)(mixed >> 32) % (2 * DAY) - DAY;
  }
  return result;
}
