// A disk with a volatile write cache, served through FUSE as one file for a loop device.
// usage: torn_disk IMAGE SERVED CONTROL. CONTROL is a mapped page of int32:
// [0] state: 0 on, 1 lose power in the next flush that has dirty blocks, 2 lose power now, 3 is off (requests hang), 4 fail requests
// [1] damage: 0 each unflushed block is old or new; 1 also scrambled, zeroed or torn by sector (but not the watched one); 2 all old; 3 watched block scrambled, rest new
// [2] microseconds of a flush  [3] microseconds of a read  [4] blocks in flight at the cut  [5] a block that must be dirty for state 1, or 0
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>
#define B 4096
static char *img, **old; static long *dirty, nd, size; static volatile int *c; static int fd, hung;
static pthread_mutex_t m = PTHREAD_MUTEX_INITIALIZER;
static void cut(void) {
  c[4] = nd; int keep = random() % 4;
  for (long i = 0; i < nd; i++) {
    long b = dirty[i]; char *p = img + b * B, *o = old[b]; int r = random() % 100;
    // No file system outlives the loss of its superblocks.
    int meta = b == 0 || b == c[5] || !memcmp(p, "\xc0\x3b\x39\x98\0\0\0\4", 8);
    if (c[1] == 3) { if (b == c[5]) for (int k = 0; k < B; k++) p[k] = random(); continue; }
    if (c[1] == 1 && !meta && r < 30) {
      if (r < 15) for (int k = 0; k < B; k++) p[k] = random();
      else if (r < 22) memset(p, 0, B);
      else for (int k = 0; k < B; k += 512) if (random() & 1) memcpy(p + k, o + k, 512);
    } else if (c[1] == 2 || random() % 4 > keep) memcpy(p, o, B);
  }
  c[0] = 3;
}
static void *watch(void *_) { for (;; usleep(500)) if (c[0] == 2) { pthread_mutex_lock(&m); if (c[0] == 2) cut(); pthread_mutex_unlock(&m); } }
int main(int n, char **a) {
  int f = open(a[1], O_RDWR); struct stat s; fstat(f, &s); size = s.st_size; srandom(getpid());
  img = mmap(0, size, 3, MAP_SHARED, f, 0); c = mmap(0, B, 3, MAP_SHARED, open(a[3], O_RDWR), 0);
  old = calloc(size / B, 8); dirty = calloc(size / B, 8); fd = open("/dev/fuse", O_RDWR);
  char o[99]; sprintf(o, "fd=%d,rootmode=100600,user_id=0,group_id=0,allow_other", fd);
  if (mount("torn", a[2], "fuse", 0, o)) return perror("mount"), 1;
  puts(""); fflush(stdout); pthread_t t; pthread_create(&t, 0, watch, 0);
  static char in[1 << 21], out[1 << 21];
  for (;;) {
    if (read(fd, in, sizeof in) < 0) { if (errno == ENODEV) return 0; continue; }
    struct fuse_in_header *h = (void *)in; struct fuse_out_header *r = (void *)out; char *body = out + sizeof *r;
    int len = 0, err = 0, op = h->opcode; memset(body, 0, 256);
    if (op == FUSE_READ || op == FUSE_WRITE || op == FUSE_FSYNC) {
      if (op == FUSE_FSYNC && nd && c[2]) usleep(c[2]);
      if (op == FUSE_READ && c[3]) usleep(c[3]);
      pthread_mutex_lock(&m);
      if (c[0] == 2 || (c[0] == 1 && op == FUSE_FSYNC && nd && (!c[5] || old[c[5]]))) cut();
      struct fuse_read_in *q = (void *)(h + 1);
      // A hang must end, since a process that faults on this disk blocks everyone who reads its /proc/PID/cmdline.
      if (c[0] >= 3) { while (c[0] == 3 && hung++ < 2000) usleep(1000); err = EIO; }
      else if (op == FUSE_READ) memcpy(body, img + q->offset, len = q->offset + q->size > size ? size - q->offset : q->size);
      else if (op == FUSE_FSYNC) while (nd) { long b = dirty[--nd]; free(old[b]); old[b] = 0; }
      else {
        for (long b = q->offset / B; b * B < q->offset + q->size; b++) if (!old[b]) memcpy(old[dirty[nd++] = b] = malloc(B), img + b * B, B);
        memcpy(img + q->offset, (char *)q + sizeof(struct fuse_write_in), q->size);
        ((struct fuse_write_out *)body)->size = q->size; len = sizeof(struct fuse_write_out);
      }
      pthread_mutex_unlock(&m);
    } else if (op == FUSE_INIT) { struct fuse_init_out *i = (void *)body; i->major = 7; i->minor = 31; i->flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES; i->max_pages = 256; i->max_write = 1 << 20; i->max_background = 16; i->time_gran = 1; len = 64; }
    else if (op == FUSE_GETATTR) { struct fuse_attr_out *i = (void *)body; i->attr_valid = 3600; i->attr.ino = 1; i->attr.size = size; i->attr.mode = 0100600; i->attr.nlink = 1; i->attr.blksize = B; len = sizeof *i; }
    else if (op == FUSE_OPEN) { ((struct fuse_open_out *)body)->open_flags = FOPEN_DIRECT_IO; len = sizeof(struct fuse_open_out); }
    else if (op == FUSE_STATFS) { ((struct fuse_statfs_out *)body)->st.bsize = B; len = sizeof(struct fuse_statfs_out); }
    else if (op == FUSE_FORGET || op == FUSE_INTERRUPT || op == FUSE_BATCH_FORGET) continue;
    else if (op != FUSE_RELEASE && op != FUSE_FLUSH) err = ENOSYS;
    r->len = sizeof *r + len; r->error = -err; r->unique = h->unique; if (write(fd, out, r->len)) {}
  }
}
