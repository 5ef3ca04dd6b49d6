#!/usr/bin/env python3
"""`PEXPIRETIME` gives the time at which a key with `PX` goes, also once primaries have failed over on slow links.

No clock is touched. With --control there are no faults.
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
    early = due - min(client.insist([("PEXPIRETIME", key) for key in keys], time.monotonic() + 5)) / 1000
    lab.figure = f"PEXPIRETIME is early by up to {early:.2f} s"
    lab.expect(early <= 0.02, "no deadline is reported early")
