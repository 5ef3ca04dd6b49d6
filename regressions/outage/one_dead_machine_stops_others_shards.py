#!/usr/bin/env python3
# Expected to fail
"""One of five machines doesn't survive a power cut. By the runbook, only the shards that it held stop.

The others, whose three replicas are all back, must serve. With --control the cluster has 10 members on the same five machines.
"""

from backups import drop_marks
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=10 if "--control" in sys.argv else 5, shards=20)
    url = lab.json("endpoint", "db")["url"]
    spared = [it["slots"] for it in lab.json("shards", "db") if all(r["zone"] != "e" for r in it["replicas"])]
    keys = [next(key for n in range(9999) if first <= slot(key := f"key:{n}") <= last) for first, last in spared]
    assert set(Client(url).insist([("SET", key, 1) for key in keys], time.monotonic() + 10)) == {"OK"}
    lab.ebb("chaos", "kill", "all")
    lab.ebb("chaos", "down", "e-1")
    drop_marks(lab.home)
    lab.ebb("up")
    seen = Client(url).insist([("GET", key) for key in keys], time.monotonic() + 45)
    lab.show()
    lab.figure = f"{seen.count(b'1')} of {len(keys)} shards with no replica on the dead machine serve"
    lab.expect(set(seen) == {b"1"}, "they all serve")
