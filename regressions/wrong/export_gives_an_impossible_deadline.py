#!/usr/bin/env python3
"""Keys have the latest deadline that `PXAT` takes. Primaries fail over while links are slow, other keys get a time to live, and the
cluster heals. Its export is then loaded into a new cluster.

That must have every key (docs/backups.md). With `--control` there are no faults.
"""

from harness import *

KEYS = [f"forever:{n}" for n in range(30)]


def write(commands):
    return client.insist(commands, time.monotonic() + 15)


def take_locks():
    write([("SET", f"lock:{n}", 1, "PX", 600_000) for n in range(30)])


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=5)
    client = Client(lab.json("endpoint", "db")["url"])
    assert set(write([("SET", key, "v", "PXAT", 2**63 - 1) for key in KEYS])) == {"OK"}
    if "--control" not in sys.argv:
        lab.ebb("chaos", "slow", *(members := list(lab.members())), "--link", "30ms")
        for member in members[:2]:
            lab.ebb("chaos", "down", member)
            time.sleep(2)
            take_locks()
            lab.ebb("chaos", "revive", member)
            time.sleep(3)
        lab.ebb("chaos", "heal")
    lab.converges(40)
    time.sleep(2)
    take_locks()

    exported = lab.ebb("export", "db", "--match", "forever:*").stdout.split()
    commands = [exported[at : at + 9 : 2] for at, word in enumerate(exported) if word == "SET"]
    assert len(commands) == len(KEYS)
    lab.create("new", members=5, shards=5)
    new = Client(lab.json("endpoint", "new")["url"])
    lab.say({(command[-1], new.call(*command)) for command in commands})
    missing = sum(new.call("GET", key) != b"v" for key in KEYS)
    lab.expect(not missing, "the loaded export has every key")
    lab.figure = f"{missing} of {len(KEYS)} keys are missing"
