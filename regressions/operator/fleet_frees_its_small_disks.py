#!/usr/bin/env python3
"""Two clusters of 9 shrink to 4 with `--retire auto`, through a deletion of every pod. Zones a and b have one large disk each.

That must free five hosts, keep both large disks, and refuse no write for lack of room. With --control all disks are large.
"""

from harness import *

own_mounts()
disks = {"a": (700, 260, 260), "b": (260, 700, 260), "c": (300, 300, 300)}
with Lab() as lab:
    for zone, sizes in disks.items():
        for number, mib in enumerate(sizes, 1):
            lab.disk(f"{zone}-{number}", 700 if "--control" in sys.argv else mib)
    lab.start("--hosts", "a=3,b=3,c=3", mib=60, members=9, coordinators=3, shards=64)
    lab.create("other", members=9, coordinators=3, shards=64)
    lab.ebb("bench", "other", "--data", "50MiB", "--value-size", "4KiB", "--rate", 10, "--duration", "3s")
    freed = lab.json("scale", "--all", "--members", 4, "--retire", "auto", "--at-once", 1)["freedHosts"]
    lab.expect(len(freed) == 5, "five hosts are to be freed")
    lab.expect("--control" in sys.argv or not {"a-1", "b-2"} & set(freed), "the large disks stay")
    lab.ebb("delete", "pods", "--all")
    lab.ebb("wait", "--hosts", *freed, "--timeout", "60s")
    lab.ebb("chaos", "down", *freed)
    lab.converges(30, 8)
    lab.expect("OOM" not in lab.errors(), "no write is refused for lack of room")
    lab.figure = f"freed {' '.join(freed)}"
