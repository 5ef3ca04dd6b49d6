#!/usr/bin/env python3
"""Certificates renew themselves, and no clock puts them out of date (docs/security.md).

The control machine's time of day is two years ahead when `ebb up` first runs, and for an hour more, which the script skips.
Ebb is then restarted with all clocks right, a cluster is created, and a client connects with TLS.
With --control the clock goes wrong only just after the first `ebb up`.
"""

import ssl
import struct

from harness import *

CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *ahead;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(void) { ahead = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_CLOEXEC), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (ahead && clock == CLOCK_REALTIME) time->tv_sec += *ahead;
  if (ahead && clock == CLOCK_MONOTONIC) time->tv_sec += ahead[1];
  return result;
}
"""


def set_clock(days, passed=0):
    with open(os.open(lab.root / "ahead", os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(struct.pack("qq", days * 86400 + passed, passed))


def handshake():
    trusting = ssl.create_default_context(cadata=lab.ebb("ca").stdout)
    try:
        trusting.wrap_socket(socket.create_connection(seed, 3), server_hostname=seed[0]).close()
        return "OK"
    except OSError as error:
        return str(error)


with Lab() as lab:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", lab.root / "clock.so"], input=CLOCK, text=True, check=True
    )
    lab.env |= {"LD_PRELOAD": str(lab.root / "clock.so"), "AHEAD": str(lab.root / "ahead")}
    set_clock(0 if "--control" in sys.argv else 730)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    set_clock(730)
    time.sleep(7)
    set_clock(730, passed=3601)
    assert lab.until(lambda: json.loads((lab.home / "identity.json").read_text())["trust"]["time"], 15)
    time.sleep(3)
    del lab.env["LD_PRELOAD"]
    lab.ebb("down")
    lab.ebb("up")
    time.sleep(7)
    lab.create(members=3, coordinators=3)
    seed = Client(lab.json("endpoint", "db")["url"]).seed
    lab.until(lambda: handshake() == "OK", 20, 1)
    lab.figure = handshake()
    lab.expect(lab.figure == "OK", "a client that trusts `ebb ca` connects")
