#!/usr/bin/env python3
"""A cluster's spec gives no `zones`, so its members are spread evenly. It has 6 members in 5 zones when a host joins in
a sixth zone. It is scaled to 10, and then to 30.

`scale` keeps the proportions that a person last gave, which are even: no zone that has members may have two more
than another. With `--control` no host joins.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=6)
    if "--control" not in sys.argv:
        lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2,f=1")
    for size in 10, 30:
        lab.scale(size)
        lab.converges(40, size)
        zones = dict(sorted(collections.Counter(it["zone"] for it in lab.members().values()).items()))
        lab.expect(max(zones.values()) - min(zones.values()) <= 1, f"{size} members are spread evenly: {zones}")
    lab.figure = f"zones {zones}"
