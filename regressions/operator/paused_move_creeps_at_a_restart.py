#!/usr/bin/env python3
# Expected to fail: a shard's copies run while its epoch changes, even in a pause.
"""A pause holds a move (docs/runbook.md), also while the shard's replicas restart one after another.

--control restarts none.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1, drainRate="768KiB")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(24)
    moved = lambda: lab.status().get("drain", {}).get("bytesMoved", 0)
    lab.ebb("replace", "db", "db-2")
    assert lab.until(lambda: moved() > MIB, 30), "the copy never began"
    lab.ebb("pause", "db")
    time.sleep(3)
    before = moved()
    for _ in range(0 if "--control" in sys.argv else 12):
        lab.ebb("delete", "pods", "--all", "--new-addresses")
        time.sleep(4)
    crept = moved() - before
    lab.figure = f"{crept} bytes moved in the pause"
    lab.expect(crept == 0, "the move stands still")
