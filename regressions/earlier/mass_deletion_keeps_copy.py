#!/usr/bin/env python3
"""A member with several shards of 64 MiB is replaced, under a cap that makes their copies take 15 to 25 s.

Midway, every pod is deleted. What has been copied must be kept: the drain ends, and moves at most 1.15 times the least.
With --control no pod is deleted.
"""

from crowds import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=256, members=5, shards=4)
    drain = Drain(lab, max(lab.members().values(), key=lambda member: member["replicas"])["name"], seconds=25)
    if drain.reaches_half(25) and not CONTROL:
        lab.ebb("delete", "pods", "--all")
        lab.say("deleted every pod")
    drain.ends(75, 1.15)
