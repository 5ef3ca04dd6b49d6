#!/usr/bin/env python3
"""`DBSIZE` "estimates the whole cluster, or gives `UNCERTAIN not run`" (docs/clients.md).

A healthy cluster has 2,000 lasting keys on disk. An application then takes and releases 4,000 locks as the manual says, each under its own name.
With --control they all have one name.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(125, size=64 << 10)
    seed = Client(lab.url)
    link = Link(seed.seed, seed.password, 30)
    link.call("AUTH", "proxy", seed.password)
    time.sleep(5)
    counts = [link.call("DBSIZE")]
    for number in range(4000):
        lock = "lock" if "--control" in sys.argv else f"lock:{number}"
        assert [link.call("SET", lock, "me", "NX", "PX", 30000), link.call("DELIFEQ", lock, "me")] == ["OK", 1]
    for _ in range(4):
        time.sleep(5)
        counts.append(link.call("DBSIZE"))
    lab.say(link.call("INFO", "keyspace"))
    lab.show()
    lab.figure = f"with {len(lab.filled)} keys, DBSIZE gave {counts[0]} before, and {counts[1:]} in the 20 s after"
    lab.expect(min(counts) > len(lab.filled) / 2, "each count has at least half of the keys")
