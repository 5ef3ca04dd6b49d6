// Many logs and a few bulk writers on one disk, with nothing else of a cluster around them.
//   cc -O2 -pthread disk_model.c -o model && log=direct cycle=8 bulk=8 ./model FOLDER
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SEGMENT (8 << 20)
#define PAGE 4096
#define CHECK(x) if (!(x)) { perror(#x); exit(1); }
static const char *folder, *mode;
static double start, end, cycle, log_rate, bulk_rate, seconds;
static int logs, bulks, chunk, file_kib, direct_bulk, idle_bulk, grid, wait_after, gate;
static double syncs[1 << 20], waits[1 << 20];
static atomic_int syncing[512];
static atomic_long count, bulk_bytes;
static pthread_barrier_t ready;
static char *noise;

static double number(const char *name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static void until(double t) { double left = t - now(); if (left > 0) usleep(left * 1e6); }
static int is(const char *name) { return !strcmp(mode, name); }
static int make(long who, long which, int flags) {
    char path[256];
    sprintf(path, "%s/%ld", folder, who); mkdir(path, 0700);
    sprintf(path, "%s/%ld/%ld", folder, who, which);
    int fd = open(path, O_RDWR | O_CREAT | flags, 0600); CHECK(fd >= 0); return fd;
}

static void *log_writer(void *arg) {
    long id = (long)arg, offset = 0;
    int fd = make(id, 0, 0), direct = make(id, 0, O_DIRECT), clean = make(id, 1, 0);
    int step = number("zeros", 512) * 1024;
    for (long at = 0; at < SEGMENT; at += step) CHECK(pwrite(fd, noise, step, at) > 0);
    fsync(fd); fsync(clean);
    if (is("direct") || is("flushonly")) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    pthread_barrier_wait(&ready); pthread_barrier_wait(&ready);
    until(start + (grid ? 0 : cycle * id / logs));
    for (double previous = now() - cycle; now() < end;) {
        double began = now();
        syncing[id] = 1;
        long bytes = (began - previous) * log_rate + 40; if (bytes > 1 << 20) bytes = 1 << 20;
        if (offset + bytes + PAGE > SEGMENT) offset = 0;
        long first = offset / PAGE * PAGE, whole = (offset + bytes + PAGE - 1) / PAGE * PAGE - first;
        if (is("buffered")) { CHECK(pwrite(fd, noise, bytes, offset) > 0); fdatasync(fd); }
        if (is("direct")) { CHECK(pwrite(direct, noise, whole, first) > 0); fdatasync(direct); }
        // Not safe on every file system. It shows what the inode's write costs.
        if (is("flushonly")) { CHECK(pwrite(direct, noise, whole, first) > 0); fdatasync(clean); }
        syncing[id] = 0;
        offset += bytes;
        double done = now();
        if (began > start + 0.5) { long i = count++ % (1 << 20); syncs[i] = done - began; waits[i] = done - previous; }
        previous = began;
        until(grid ? start + cycle * (long)((began - start) / cycle + 1) : began + cycle);
    }
    return 0;
}

static void *bulk_writer(void *arg) {
    long id = (long)arg, written = 0;
    if (idle_bulk) syscall(SYS_ioprio_set, 1, 0, 3 << 13);
    pthread_barrier_wait(&ready); pthread_barrier_wait(&ready);
    for (long file = 0; now() < end; file++) {
        int fd = make(1000 + id, file, direct_bulk ? O_DIRECT : 0);
        for (long at = 0; at < file_kib * 1024L && now() < end; at += chunk) {
            CHECK(write(fd, noise, chunk) > 0);
            while (gate && syncing[id * 7 % logs] && now() < end) usleep(100);
            if (!direct_bulk) sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | (wait_after ? SYNC_FILE_RANGE_WAIT_AFTER : 0));
            written += chunk; bulk_bytes += chunk;
            if (bulk_rate) until(start + written * bulks / bulk_rate);
        }
        fsync(fd); close(fd);
    }
    return 0;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }
static void device(long *fields) {
    FILE *file = fopen("/sys/block/vda/stat", "r");
    for (int i = 0; i < 17; i++) CHECK(fscanf(file, "%ld", fields + i) == 1);
    fclose(file);
}
static double cpu(void) { struct timespec t; clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec / 1e9; }

int main(int argc, char **argv) {
    folder = argv[1]; mode = getenv("log") ?: "buffered"; mkdir(folder, 0700);
    logs = number("logs", 90); cycle = number("cycle", 8) / 1e3; log_rate = number("lograte", 135) * 1e6 / logs;
    bulks = number("bulk", 0); chunk = number("chunk", 256) * 1024; file_kib = number("file", 8192);
    bulk_rate = number("rate", 0) * 1e6; direct_bulk = number("odirect", 0); idle_bulk = number("idle", 0);
    grid = number("grid", 0); gate = number("gate", 0); wait_after = number("wait", 0); seconds = number("seconds", 3);
    noise = aligned_alloc(2 << 20, 4 << 20); madvise(noise, 4 << 20, MADV_HUGEPAGE);
    for (int i = 0; i < 4 << 20; i++) noise[i] = rand();
    pthread_t threads[512]; pthread_barrier_init(&ready, 0, logs + bulks + 1);
    for (long i = 0; i < logs + bulks; i++) pthread_create(threads + i, 0, i < logs ? log_writer : bulk_writer, (void *)i);
    long before[17], after[17];
    pthread_barrier_wait(&ready);
    device(before); double cpu_before = cpu(); start = now(); end = start + seconds;
    pthread_barrier_wait(&ready);
    for (int i = 0; i < logs + bulks; i++) pthread_join(threads[i], 0);
    device(after);
    long n = count < 1 << 20 ? count : 1 << 20;
    qsort(syncs, n, sizeof *syncs, ascending); qsort(waits, n, sizeof *waits, ascending);
    printf("%4.0fMB/s sync %.1f/%.1f wait %.0f/%.0f dev %.0fk %.0fMB %.0ff cpu %.1f\n", bulk_bytes / seconds / 1e6,
        syncs[n / 2] * 1e3, syncs[n * 99 / 100] * 1e3, waits[n / 2] * 1e3, waits[n * 99 / 100] * 1e3,
        (after[4] - before[4]) / seconds / 1e3, (after[6] - before[6]) / seconds / 1953, (after[15] - before[15]) / seconds,
        (cpu() - cpu_before) / seconds);
}
