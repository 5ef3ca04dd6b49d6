#!/usr/bin/env python3
"""A change that was admitted doesn't get writes refused while the data stays the same size (docs/capacity.md).

Three members with 60 MiB, on disks of 520 MiB, are grown to the most that is admitted. A client then overwrites the same keys as
fast as it can. No write may get OOM. With --control the cluster isn't grown.
"""

from disks import *

own_mounts()
KEYS = 60 * MIB // 8192

with Lab() as lab:
    for host in ["a-1", "b-1", "c-1"]:
        lab.disk(host, 520)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=48)
    url = lab.json("endpoint", "db")["url"]
    assert put(url, "key", KEYS)["OK"] == KEYS
    time.sleep(2)
    sizes = [3] if "--control" in sys.argv else range(30, 0, -3)
    members = next(it for it in sizes if lab.ebb("scale", "db", "--members", it, check=False).returncode == 0)
    lab.converges(40)
    replies, free = collections.Counter(), []
    for _ in range(30):
        replies += put(url, "key", KEYS)
        free.append(shutil.disk_usage(lab.home / "hosts/a-1/volumes").free // MIB)
    lab.figure = f"{members} members were admitted; replies {dict(replies)}; at least {min(free)} MiB free"
    lab.expect(set(replies) == {"OK"}, "no write is refused")
