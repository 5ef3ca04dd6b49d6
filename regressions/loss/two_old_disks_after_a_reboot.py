#!/usr/bin/env python3
"""Two replicas of a shard come back on old disks, on hosts that have rebooted. The third, which is whole, returns a minute later.

Every acknowledged write must read back. With --control the hosts don't reboot.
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
    lab.ebb("chaos", "down", *old, third)
    lab.ebb("chaos", "restore", *old)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", *old)
    lab.ebb("chaos", "revive", *old)
    time.sleep(60)
    lab.ebb("chaos", "revive", third)
    lab.ebb("wait", "db", "--timeout", "40s", check=False)
    seen = collections.Counter(client.insist([("GET", key) for key in keys], time.monotonic() + 15))
    lab.figure = f"the keys read back as {dict(seen)}"
    lab.expect(set(seen) == {b"new"}, "every acknowledged write reads back")
