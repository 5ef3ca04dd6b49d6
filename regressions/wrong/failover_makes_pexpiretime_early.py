#!/usr/bin/env python3
"""`PEXPIRETIME` is never before the time at which a key's `SET ... PX` was sent, plus its life.

Members' links take 60 ms each way, and the members fail in turn. Keys are written after each failover. No clock is touched.
With --control no member fails.
"""

# Expected to fail: a shard's offset from Unix time is known only to within a round trip.
from harness import *

LIFE_MS = 600_000

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=10)
    client, members, early = Client(lab.json("endpoint", "db")["url"]), list(lab.members()), []

    def write() -> None:
        for key in (f"lock:{n}" for n in range(10)):
            due = time.time() * 1000 + LIFE_MS
            if client.call("SET", key, 1, "PX", LIFE_MS) == "OK":
                early.append(due - client.insist([("PEXPIRETIME", key)], time.monotonic() + 15)[0])

    write()
    lab.ebb("chaos", "slow", *members, "--link", "60ms")
    for member in members:
        if "--control" not in sys.argv:
            lab.ebb("chaos", "down", member)
        time.sleep(2)
        write()
        if "--control" not in sys.argv:
            lab.ebb("chaos", "revive", member)
        time.sleep(3)
    lab.figure = f"PEXPIRETIME is early by up to {max(early):.0f} ms, in {len(early)} writes"
    lab.expect(max(early) <= 20, "no deadline is reported early")
