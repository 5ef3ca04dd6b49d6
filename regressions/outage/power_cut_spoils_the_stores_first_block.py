#!/usr/bin/env python3
"""Ebb survives a power cut that "leaves anything in the blocks that were being written", and then reaches the last spec that it
accepted (docs/guarantees.md, the fault model and 5). The brief demands that of "a crash of every node plus the operator at any step".

Each machine has an ext4 on a disk with a write cache. The power fails in a shrink, during a flush of the control machine's disk that
includes the store's first block. That block is left scrambled. Only blocks that were written and not yet flushed are touched.

With --control the same cut leaves each such block old or new.
"""

import re

from torn import *

own_mounts()
with Lab() as lab:
    power = Power(lab, [f"{zone}-1" for zone in "abcde"], mib=400)
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=8, members=5, coordinators=3, shards=8)
    disk, store = power.disks[0], lab.home / "orchestrator" / "store.redb"
    first_block = int(re.search(r"0: +0\.\. *\d+: +(\d+)\.\.", run("filefrag", "-v", "-b4096", store))[1])
    lab.scale(3)
    disk.control[5], disk.control[1] = first_block, OLD_OR_NEW if "--control" in sys.argv else ONE_BLOCK
    disk.control[0] = CUT_IN_A_FLUSH
    assert lab.until(lambda: disk.control[0] == OFF, 20, 0.002), "the store's first block was never in flight"
    lab.say(f"blocks in flight at the cut: {power.cut(OLD_OR_NEW, 0)}")
    done = lab.ebb("up", check=False)
    lab.expect(not done.returncode, f"`ebb up` starts the installation {done.stderr.strip()}")
    serves = lab.until(lambda: Client(lab.url).call("SET", "key", "value") == "OK", 30)
    lab.expect(serves, "it takes writes within 30 s")
    lab.figure = f"`ebb up` exits {done.returncode}, and the cluster {'serves' if serves else 'is down'}"
    if done.returncode:
        lab.say("a person moves the store aside")
        store.rename(store.with_suffix(".aside"))
        lab.ebb("up")
    lab.converges(60, 3)
