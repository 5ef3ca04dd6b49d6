// Preloaded: a member's time of day is ahead by the seconds in the file $CLOCKS/HOST, a native 64-bit number.
// With -DEVERY_ROLE, so is that of its host's other processes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *ahead;

__attribute__((constructor)) static void start(int argc, char **argv) {
#ifndef EVERY_ROLE
  if (argc < 4 || strcmp(argv[2], "member")) return;
#endif
  for (int word = 3; word < argc; word++) {
    char host[64], path[4096], *found = strstr(argv[word], "/hosts/");
    if (!found || sscanf(found, "/hosts/%63[^/]", host) != 1) continue;
    snprintf(path, sizeof path, "%s/%s", getenv("CLOCKS"), host);
    int file = open(path, O_RDONLY);
    ahead = mmap(0, sizeof *ahead, PROT_READ, MAP_SHARED, file, 0);
    if (ahead == MAP_FAILED) abort();
    close(file);
  }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (ahead && !result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += *ahead;
  return result;
}
