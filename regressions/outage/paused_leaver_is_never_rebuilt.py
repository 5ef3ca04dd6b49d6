#!/usr/bin/env python3
"""A shrink from 10 to 7 is paused, and one of its leavers then restarts on an empty disk.

A pause holds moves, and no repair: every shard must have 3 full copies again without `ebb resume`.
With `--control` the member that loses its disk is one that stays.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=24, members=10)
    leavers = lab.scale(7, "--drain-rate", "50KiB")
    lab.until(lambda: all("excluded" in lab.stages()[it] for it in leavers), 10)
    time.sleep(1)
    lab.ebb("pause", "db")
    lab.ebb("scale", "db", "--drain-rate", "auto")
    time.sleep(2)
    victim = next(it for it in lab.members() if (it in leavers) != control)
    lab.ebb("chaos", "wipe", victim)
    time.sleep(3)
    short = lambda: (it := lab.status()["shards"])["total"] - it["fullyReplicated"]
    lab.until(lambda: not short(), 45, 0.5)
    lab.show()
    lab.figure = f"{short()} shards lack a copy 48 s after {victim} lost its disk"
    lab.expect(not short(), "every shard has 3 full copies again, in the pause")
    lab.ebb("resume", "db")
    lab.converges(30, 7)
