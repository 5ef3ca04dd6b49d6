#!/usr/bin/env python3
"""With no fault, every shard keeps three full replicas through shrinks and growths under load.

With --control the size stays as it is.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=16, members=15)
    # It keeps each new epoch waiting for its activation about as long as a busy disk does.
    lab.ebb("chaos", "slow", *"abcde", "--disk", "15ms")
    short = set()
    for size in [15] if "--control" in sys.argv else [9, 15] * 6:
        lab.scale(size)
        while not lab.status()["converged"]:
            for _ in range(10):
                short.update(lab.short_without([]))
    lab.expect(not short, "no shard is ever short of full replicas")
    lab.figure = f"{len(short)} shards were short"
