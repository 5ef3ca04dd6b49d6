#!/usr/bin/env python3
"""Shards get three full replicas again when another program leaves 40 MiB on one member's disk, and others have ample room.

docs/capacity.md: at 85% "data moves to members with more room", and with under 64 MiB free "other members stand in".
Six members in five zones hold 40 MiB on disks of 600 MiB, under light writes. A shrink by another member must end too.

--control leaves 100 MiB. 0.6.0 passes with 40.
"""

from harness import *

HOSTS = ["a-1", "a-2", "b-1", "c-1", "d-1", "e-1"]
LEFT_MIB = int(os.environ.get("LEAVE", 100 if "--control" in sys.argv else 40))
own_mounts()
with Lab() as lab:
    signal.alarm(290)
    for host in HOSTS:
        lab.disk(host, 600)
    lab.ebb("up", "--hosts", "a=2,b=1,c=1,d=1,e=1")
    lab.create(members=6, shards=32)
    lab.load(40)
    time.sleep(30)
    top = lab.home / "hosts" / "b-1" / "volumes"
    with (top / "ballast").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(top).free - LEFT_MIB * MIB)
    time.sleep(5)
    lab.until(lambda: not lab.short_without([]), 90, 1)
    short = lab.short_without([])
    lab.show()
    lab.expect(not short, "every shard has three full replicas within 90 s")
    lab.ebb("scale", "db", "--zones", "a=1,b=1,c=1,d=1,e=1")
    lab.converges(90, 5)
    lab.figure = f"{len(short)} of 32 shards had two full replicas, with {shutil.disk_usage(top).free // MIB} MiB free"
