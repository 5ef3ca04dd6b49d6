#!/usr/bin/env python3
"""After a power cut, one of three coordinators boots late. The one with the best log is cut off just before that. Neither side may
restart the quorum by itself. Then the cut heals.

The cluster must converge with no person, and lose nothing. With --control nobody is cut off.
"""

from backups import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, coordinators=3, shards=8)
    members, status, hosts = lab.members(), lab.status(), list(lab.get("hosts"))
    best = status["coordinatorHealth"]["leader"]
    behind, late = (members[name]["host"] for name in status["coordinators"] if name != best)
    for group in [behind], [late], hosts:
        lab.ebb("chaos", "down", *group)
        time.sleep(1.2)
    lab.ebb("chaos", "kill", "all")
    drop_marks(lab.root)
    lab.ebb("up", check=False)
    lab.ebb("chaos", "revive", *(host for host in hosts if host != late))
    time.sleep(9)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "partition", best)
    time.sleep(2)
    lab.ebb("chaos", "revive", late)
    time.sleep(20)
    lab.ebb("chaos", "heal")
    time.sleep(4)
    if not lab.converges(20):
        lab.figure = "it needed `ebb recover`"
        lab.recovery()
