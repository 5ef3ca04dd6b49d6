/* Preloaded into an installation's processes, for the faults that no signal or file can cause from outside.
 * A test turns each on with a file in the folder $EBB_TEST_FAULTS:
 *
 *   PID.full    that process's writes to its volume fail with ENOSPC
 *   PID.sync    that process's syncs fail with EIO
 *   PID.hang    that process's syncs don't return until the file is removed
 *   PID.slow    that process's reads from its volume take 20 ms each
 *   PID.trim    the reads with which it trims tables after a split take 15 ms each
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int fails(int fd, const char *fault, int error) {
    char path[4096], target[4096] = "";
    snprintf(path, sizeof path, "%s/%d.%s", getenv("EBB_TEST_FAULTS"), getpid(), fault);
    if (access(path, F_OK) != 0) return 0;
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (readlink(path, target, sizeof target - 1) < 0) return 0;
    if (!strstr(target, "/volumes/") && !strstr(target, "/orchestrator/")) return 0;
    errno = error;
    return 1;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return fails(fd, "full", ENOSPC) ? -1 : REAL(write)(fd, bytes, length);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return fails(fd, "full", ENOSPC) ? -1 : REAL(pwrite64)(fd, bytes, length, offset);
}

ssize_t read(int fd, void *bytes, size_t length) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (!strcmp(thread, "ebb-trim") && fails(fd, "trim", 0)) usleep(15000);
    return REAL(read)(fd, bytes, length);
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    if (fails(fd, "slow", 0)) usleep(20000);
    return REAL(pread64)(fd, bytes, length, offset);
}

/* A slow volume has nothing in the kernel's cache. */
ssize_t preadv2(int fd, const struct iovec *parts, int count, off_t offset, int flags) {
    return fails(fd, "slow", EAGAIN) ? -1 : REAL(preadv2)(fd, parts, count, offset, flags);
}

static int sync_fails(int fd) {
    while (fails(fd, "hang", 0)) usleep(20000);
    return fails(fd, "sync", EIO);
}

int fsync(int fd) { return sync_fails(fd) ? -1 : REAL(fsync)(fd); }

int fdatasync(int fd) { return sync_fails(fd) ? -1 : REAL(fdatasync)(fd); }
