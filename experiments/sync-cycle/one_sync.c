// Times four ways to add a small frame to a log and check that the file is still there: one_sync FILE
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { SYNCS = 1500, PIECE = 16384, PIECES = 512 };
enum { STAT, INODE_ONLY, DIRECT, DIRECT_DSYNC, WAYS };
static const char *NAMES[] = {"stat", "inode only", "direct", "direct, O_DSYNC"};

static double micros(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int compare(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

int main(int count, char **arguments) {
    if (count != 2) return 2;
    char *path = arguments[1], *bytes = aligned_alloc(4096, PIECE);
    memset(bytes, 1, PIECE);
    int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0600);
    for (long piece = 0; piece < PIECES; piece++)
        if (pwrite(file, bytes, PIECE, piece * PIECE) != PIECE) return 1;
    fsync(file);
    for (int run = 0; run < 3 * WAYS; run++) {
        int way = run % WAYS, is_direct = way >= DIRECT;
        int log = open(path, O_RDWR | (is_direct ? O_DIRECT : 0) | (way == DIRECT_DSYNC ? O_DSYNC : 0));
        static double times[SYNCS];
        struct rusage before, after;
        getrusage(RUSAGE_SELF, &before);
        double processor = micros(CLOCK_PROCESS_CPUTIME_ID);
        for (long sync = 0; sync < SYNCS; sync++) {
            double began = micros(CLOCK_MONOTONIC);
            if (pwrite(log, bytes, is_direct ? 2048 : 4096, is_direct ? sync * 1536 : sync / 3 * 4096) < 0) return 1;
            if (way != DIRECT_DSYNC) fdatasync(log);
            struct statx found;
            statx(AT_FDCWD, path, 0, way == STAT ? STATX_BASIC_STATS : STATX_INO, &found);
            times[sync] = micros(CLOCK_MONOTONIC) - began;
        }
        getrusage(RUSAGE_SELF, &after);
        qsort(times, SYNCS, sizeof *times, compare);
        printf("%s: p50 %.0f us, processor %.0f us, %.2f waits\n", NAMES[way], times[SYNCS / 2],
               (micros(CLOCK_PROCESS_CPUTIME_ID) - processor) / SYNCS, (after.ru_nvcsw - before.ru_nvcsw) / (double)SYNCS);
        close(log);
    }
    return unlink(path);
}
