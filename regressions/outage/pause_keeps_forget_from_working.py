#!/usr/bin/env python3
"""One machine doesn't return from a power cut. While its shards wait, another member is paused for 6 s, and so hears no leader.

`ebb forget` must still end the wait, with no `ebb recover`. With --control nobody is paused.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=3", mib=2, members=10, coordinators=3, shards=32)
    members, voters = lab.members(), lab.status()["coordinators"]
    other, *_, dead = [name for name in members if name not in voters]
    lab.ebb("chaos", "down", *members, members[dead]["host"])
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(set(members) - {dead}))
    time.sleep(10)
    if "--control" not in sys.argv:
        pid = lab.get("pods")[other]["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(6)
        os.kill(pid, signal.SIGCONT)
    time.sleep(6)
    lab.ebb("forget", members[dead]["host"])
    lab.converges(25)
    lab.figure = f"the cluster is {lab.status()['state']}"
