#!/usr/bin/env python3
"""A flipped bit in a shard's last copy must cost only the keys in its block, and those must get an error.

A bit flips on one replica, and the two others come back empty. Every other key must be served, and at once, though it
shares the slot. The damaged key must get an error, never nil, also from the copies that are then made.

--control flips no bit.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8, prefix="{one}")
    keys = list(lab.filled)
    victim, is_damaged = keys[0], "--control" not in sys.argv
    value = value_of(victim, 8192)
    tables = lambda name="*": [
        path for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if value in path.read_bytes()
    ]
    holders = lambda: sorted({path.parent.parent.name.split(".")[0] for path in tables()})
    assert lab.until(lambda: len(holders()) == 3, 70, 1), "no flush came"
    last, *lost = holders()
    for path in tables(last) if is_damaged else []:
        at = path.read_bytes().index(value) + 100
        spoil_table(path, at)

    def check(when):
        time.sleep(10)
        client = Client(lab.url, 20)
        seen = client.insist([("GET", key) for key in keys], time.monotonic() + 2)
        wrong = [key for key, got in zip(keys, seen) if got != value_of(key, 8192)]
        lab.expect(wrong == [victim] * is_damaged, f"{when}, every other key reads back")
        if not is_damaged:
            return
        for command in [
            ("GET", victim),
            ("EXISTS", victim),
            ("GETDEL", victim),
            ("MGET", keys[1], victim),
            ("DEL", keys[1], victim),
        ]:
            lab.expect(
                "damaged" in str(client.call(*command)), f"{when}, {command[0]} of the damaged key gets an error"
            )
        lab.expect(
            client.call("GET", keys[1]) == value_of(keys[1], 8192), f"{when}, a command that failed has changed nothing"
        )
        page = client.call("SCAN", "0")
        while not isinstance(page, Refusal) and page[0] != b"0":
            page = client.call("SCAN", page[0].decode(), "COUNT", "1000")
        lab.expect("damaged" in str(page), f"{when}, a scan ends in an error")

    lab.ebb("chaos", "wipe", *lost)
    check("on the last copy")
    lab.ebb("chaos", "wipe", last)
    check("on the copies of it")
    lab.show()
