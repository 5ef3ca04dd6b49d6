// Times a log's sync alone, with a stamp's rename, and with that rename synced. Run it in an empty folder.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { SYNCS = 1000 };

static double micros(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(void) {
    static char block[4096], old[160] = "stamp", new[160];
    static double wall[3][SYNCS], processor[3];
    int log = open("log", O_CREAT | O_WRONLY, 0600), folder = open(".", O_RDONLY);
    close(creat(old, 0600));
    for (int i = 0; i < SYNCS; i++) pwrite(log, block, sizeof block, i * sizeof block);
    fsync(log);
    for (int i = 0; i < 3 * SYNCS; i++) {
        int way = i / 100 % 3, nth = i / 300 * 100 + i % 100;
        double began = micros(CLOCK_MONOTONIC), used = micros(CLOCK_THREAD_CPUTIME_ID);
        pwrite(log, block, sizeof block, nth * sizeof block);
        fdatasync(log);
        if (way > 0) {
            struct stat found;
            sprintf(new, "stamp-%0120d", i);
            if (stat(old, &found) || rename(old, new)) return 1;
            sprintf(old, "%s", new);
        }
        if (way > 1) fsync(folder);
        wall[way][nth] = micros(CLOCK_MONOTONIC) - began;
        processor[way] += (micros(CLOCK_THREAD_CPUTIME_ID) - used) / SYNCS;
    }
    for (int way = 0; way < 3; way++) {
        qsort(wall[way], SYNCS, sizeof(double), ascending);
        const char *name = (const char *[]){"alone", "renamed", "synced"}[way];
        printf("%-8s median %.0f us, p99 %.0f, processor %.0f\n", name, wall[way][SYNCS / 2], wall[way][SYNCS * 99 / 100], processor[way]);
    }
}
