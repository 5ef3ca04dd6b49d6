#!/usr/bin/env python3
"""A key never expires early, and a restore keeps its deadline (docs/clients.md, Expiry; docs/backups.md, Restore).

No clock is touched. Primaries fail over while links are slow, and the cluster heals. Keys that are then written with `PX` are backed
up, restored, and read until they go. With --control there are no faults.
"""

from harness import *

LIFE = 25

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=5)
    client, keys = Client(lab.json("endpoint", "db")["url"]), [f"lock:{n}" for n in range(30)]
    write = lambda: client.insist([("SET", key, 1, "PX", LIFE * 1000) for key in keys], time.monotonic() + 15)
    write()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "slow", *(members := list(lab.members())), "--link", "100ms")
        for member in members:
            lab.ebb("chaos", "down", member)
            time.sleep(2)
            write()
            lab.ebb("chaos", "revive", member)
            time.sleep(3)
        lab.ebb("chaos", "heal")
    lab.converges(40)
    time.sleep(2)
    due = time.time() + LIFE
    assert set(write()) == {"OK"}
    lab.ebb("backup", "create", "db", "--to", place := f"file://{lab.root}/backup")
    lab.ebb("restore", "copy", "--from", place)
    lab.ebb("wait", "copy", "--timeout", "20s")
    copy, early = Client(lab.json("endpoint", "copy")["url"]), {}
    while time.time() < due:
        for key, value in zip(keys, copy.insist([("GET", key) for key in keys], time.monotonic() + 5)):
            if value is None and due - time.time() > 0.02:
                early.setdefault(key, due - time.time())
        time.sleep(0.01)
    lab.figure = f"{len(early)} of 30 restored keys went early, by up to {max(early.values(), default=0):.2f} s"
    lab.expect(not early, "no key expires early")
