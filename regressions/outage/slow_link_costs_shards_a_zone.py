#!/usr/bin/env python3
"""Zone c has one member, and its packets are held for 450 ms, so that most of its answers take over a second. Every
shard must keep its three replicas, and every write must succeed.

With `--control` the packets are held for 100 ms.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, shards=16, members=5, coordinators=3)
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 20, {}
    lab.ebb("chaos", "slow", "c", "--link", "100ms" if "--control" in sys.argv else "450ms")
    time.sleep(10)
    short = lab.until(lambda: lab.short_without([]), 25, 0.25)
    lab.expect(not short, f"every shard has 3 full replicas throughout {short or ''}".strip())
    lab.expect(not lab.errors(), "no write fails")
    lab.figure = f"{len(short)} of 16 shards lost a zone"
    lab.ebb("chaos", "heal")
