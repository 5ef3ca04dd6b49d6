#!/usr/bin/env python3
"""Every disk takes 2.2 s to sync. The cluster still takes writes, and every shard has 3 full live copies.

A shrink from 7 to 5 members must end all the same: the fault model allows slow disks, and the proof can be made, if
slowly. If it can't end, `status` must show a blocker and not a wait that "passes by itself".
With `--control` the disks take 100 ms.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=1,d=1,e=1", mib=1, members=7, shards=8)
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 20, {}
    lab.ebb("chaos", "slow", "a", "b", "c", "d", "e", "--disk", "100ms" if control else "2200ms")
    time.sleep(5)
    lab.scale(5)
    acked = lab.acked()
    lab.converges(90, 5)
    lab.say(f"stages: {dict(lab.stages())}; {lab.acked() - acked} writes were acknowledged meanwhile")
    lab.say(lab.ebb("logs", "ebb-operator").stdout[-900:])
    lab.figure = f"{len(lab.get('volumes'))} volumes after 90 s"
    lab.ebb("chaos", "heal")
