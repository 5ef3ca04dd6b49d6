#!/usr/bin/env python3
"""Two replicas of a shard come back on old disks, on hosts that have rebooted, and the third on an empty disk.

The later writes are gone from all three, so the shard should wait for a person. No read may be stale. With --control the hosts don't reboot.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=10, shards=40)
    voters = set(lab.status()["coordinators"])
    rows = [
        sorted((r["member"] for r in shard["replicas"]), key=voters.__contains__) for shard in lab.json("shards", "db")
    ]
    *old, third = next(row for row in rows if row[1] not in voters)
    client, keys = Client(lab.json("endpoint", "db")["url"], 10), [f"key:{n}" for n in range(400)]
    put = lambda value: client.insist([("SET", key, value) for key in keys], time.monotonic() + 10)
    assert set(put("old")) == {"OK"}
    lab.ebb("chaos", "snapshot", *old)
    assert set(put("new")) == {"OK"}
    is_theirs = lambda shard: {replica["member"] for replica in shard["replicas"]} == {*old, third}
    first, last = next(filter(is_theirs, lab.json("shards", "db")))["slots"]
    shared = [key for key in keys if first <= slot(key) <= last]
    lab.ebb("chaos", "down", *old, third)
    lab.ebb("chaos", "restore", *old)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", *old)
    lab.ebb("chaos", "wipe", third)
    lab.ebb("chaos", "revive", *old, third)
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    reader = Client(lab.json("endpoint", "db")["url"], 0.5)
    stale = [key for key in shared if reader.call("GET", key) == b"old"]
    lab.figure = f"{len(stale)} of {len(shared)} keys are stale"
    lab.expect(not stale, "no read is stale")
