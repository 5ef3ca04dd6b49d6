#!/usr/bin/env python3
"""One member of three takes 1.5 s for a sync. The cluster is safe, and takes writes with no error.

An export must work, or else not claim that a shard takes no writes. With --control the disk is sound.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.load(1)
    lab.writers += [Writer(lab.url, f"x{number}") for number in range(6)]
    if "--control" not in sys.argv:
        lab.ebb("chaos", "slow", "db-3", "--disk", "1500ms")
    time.sleep(4)
    before = lab.acked()
    exports = [lab.ebb("export", "db", "--match", "w*", check=False) for _ in range(3)]
    codes, writes = [it.returncode for it in exports], lab.acked() - before
    lab.figure = f"the exports exited {codes} beside {writes} writes, and safety is {lab.status()['safety']}"
    lab.ebb("chaos", "heal")
    lab.expect(not any("to take writes; see" in it.stderr for it in exports), "no export fails for a false reason")
