#!/usr/bin/env python3
"""Zone c has one member, and its packets are held for 700 ms, so that a round trip takes about 2 s. Every member is up.
No write may wait for 20 s, and a shrink from 5 members to 3 must end.

With `--control` the packets are held for 100 ms.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, shards=16, members=5, coordinators=3)
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 20, {}
    lab.ebb("chaos", "slow", "c", "--link", "100ms" if "--control" in sys.argv else "700ms")
    time.sleep(5)
    lab.scale(3)
    lab.converges(60, 3)
    lab.expect(not lab.errors(), "no write fails")
    lab.figure = f"{lab.status()['shards']['writable']} of 16 shards take writes"
    lab.ebb("chaos", "heal")
