#!/usr/bin/env python3
"""Zone c has one member, and its packets are held for 300 ms. Every member is up. The cluster shrinks from 5 members to 3.

A slow member that is the whole of its zone stays in service (docs/health.md), so shards must go on taking writes and the
shrink must end. With `--control` the packets are held for 100 ms.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, shards=16, members=5, coordinators=3)
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 20, {}
    lab.ebb("chaos", "slow", "c", "--link", "100ms" if "--control" in sys.argv else "300ms")
    time.sleep(5)
    lab.scale(3)
    lab.converges(60, 3)
    writable = lab.status()["shards"]["writable"]
    lab.expect(writable == 16, f"every shard takes writes ({writable} of 16)")
    lab.figure = f"{writable} of 16 shards take writes"
    lab.ebb("chaos", "heal")
