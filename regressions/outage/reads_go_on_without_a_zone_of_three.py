#!/usr/bin/env python3
"""A zone of three goes down. Read-only epochs answer only once most members have synced a note, and every key must be read."""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=36)
    lab.url = lab.json("endpoint", "db")["url"]
    keys = [f"key:{n}" for n in range(500)]
    written = Client(lab.url, 10).insist([("SET", key, "kept") for key in keys], time.monotonic() + 10)
    lab.expect(written.count("OK") == len(keys), "every write is acknowledged")
    lab.ebb("chaos", "down", *(name for name, it in lab.members().items() if it["zone"] == "c"))
    are_read_only = lambda: all(len(it["replicas"]) == 2 for it in lab.json("shards", "db"))
    lab.expect(lab.until(are_read_only, 15), "with zone c away every shard has two replicas")
    seen = collections.Counter(Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 10))
    lab.expect(seen == {b"kept": len(keys)}, "every key is read")
    lab.figure = f"values read back: {dict(seen)}"
