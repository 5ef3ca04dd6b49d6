#!/usr/bin/env python3
"""Flipped bits must not lose data of which two sound copies are left.

Each of a shard's three replicas has one bit flipped, each in the value of another key. So every key is still sound on at
least two disks. All keys must stay readable, or at least be there after the documented recovery.

--control flips a bit on two replicas only.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8, prefix="{one}")
    keys = list(lab.filled)
    tables = lambda name, key: [
        path
        for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table")
        if value_of(key, 8192) in path.read_bytes()
    ]
    victims = dict(zip(sorted(lab.members()), keys[:3]))
    assert lab.until(lambda: all(tables(*pair) for pair in victims.items()), 70, 1), "no flush came"
    for name, key in list(victims.items())[: 2 if "--control" in sys.argv else 3]:
        for path in tables(name, key):
            data = path.read_bytes()
            at = data.index(value_of(key, 8192)) + 100
            spoil_table(path, at)

    def read(keys):
        seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
        return dict(
            collections.Counter(
                "sound" if got == value_of(key, 8192) else "gone" if got is None else "unreadable"
                for key, got in zip(keys, seen)
            )
        )

    read(keys[:3])
    time.sleep(5)
    if lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode:
        lab.show()
        lab.say(lab.ebb("recover", "db", "--accept-data-loss", "db").stdout)
        lab.ebb("wait", "db", "--timeout", "20s", check=False)
    seen = read(keys)
    lab.figure = f"of the shard's {len(keys)} keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
