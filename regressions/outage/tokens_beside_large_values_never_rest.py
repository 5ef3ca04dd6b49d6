#!/usr/bin/env python3
"""A member's memory is bounded by `cacheSize` plus 256 MiB (docs/capacity.md), and a token takes about 40 bytes (docs/clients.md).

A cluster has 75 values of 8 MiB. A client counts 1,000 small keys up under `ONCE`, and then nobody sends anything. The idle members
must keep to their memory, and must not read all their data more than once in ten seconds. With --control there are no tokens.
"""
# Expected to fail: the bug is open.

from heavy import *

DATA_MIB, SECONDS = 600, 20


def read_mib():
    return sum(int(open(f"/proc/{pid}/io").read().split("rchar:")[1].split()[0]) for pid in pids) // MIB


with Lab() as lab:
    small_cluster(lab, shards=256, onceWindow="5m")
    link, value = proxy(lab), os.urandom(8 * MIB)
    for n in range(DATA_MIB // 8):
        store(link, [("SET", f"large:{n}", value)])
    pids = [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"]
    time.sleep(10)
    store(link, [(*(() if CONTROL else ("ONCE", f"n:{n}", "token")), "INCR", f"n:{n}") for n in range(1000)])
    memory, before = Memory(lab), read_mib()
    time.sleep(SECONDS)
    rate = (read_mib() - before) / SECONDS
    lab.expect(rate < 3 * DATA_MIB / 10, "the idle members read little")
    lab.expect(memory.highest() <= MEMBER_BOUND_MIB, f"no member passes {MEMBER_BOUND_MIB} MiB")
    lab.figure = f"idle, the members read {rate:.0f} MiB/s, and peaked at {memory.highest()} MiB"
