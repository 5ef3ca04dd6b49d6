#!/usr/bin/env python3
"""A flipped bit in a table's index must cost no key, since the table is written again from its own rows.

One bit is flipped on each of three replicas, in the 33-byte header of the first block after the rows (the index).
No block of rows is touched, so every key is sound on three disks. All keys must stay readable, at least after `ebb recover`.

--last-copy instead wipes two zones, and flips that one bit on the replica that is left.
--control flips a bit 40 bytes further on, in the body of the same index block.
"""

import struct

from harness import *


def end_of_rows(table):
    at = 0
    while table[at : at + 3] == b"LSM" and table[at + 4] == 0:
        at += 33 + struct.unpack_from("<I", table, at + 21)[0]
    return at


with Lab() as lab:
    signal.alarm(200)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, coordinators=5, shards=5)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1, prefix="{one}", size=4096)
    keys = list(lab.filled)
    shard = next(s for s in lab.json("shards", "db") if s["slots"][0] <= slot("{one}") <= s["slots"][1])
    names = sorted(replica["member"] for replica in shard["replicas"])

    def tables(name):
        found = []
        for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table"):
            try:
                found += [path] * (value_of(keys[-1], 4096) in path.read_bytes())
            except FileNotFoundError:
                pass
        return found

    client, deadline = Client(lab.url, 10), time.monotonic() + 60
    while not all(map(tables, names)):
        assert time.monotonic() < deadline, "no flush came"
        client.insist([("SET", "{one}other", bytes(MIB))] * 4, deadline)
    time.sleep(2)
    lab.ebb("chaos", "down", *names)
    if "--last-copy" in sys.argv:
        lab.ebb("chaos", "wipe", *names[1:])
    for name in names:
        for path in tables(name):
            data = path.read_bytes()
            at = end_of_rows(data) + (50 if "--control" in sys.argv else 10)
            spoil_table(path, at)
            lab.say(f"{name}: flipped a bit at byte {at} of {len(data)}; the rows end at {end_of_rows(data)}")
    lab.ebb("chaos", "revive", *names)

    def read():
        seen = Client(lab.url, 40).insist([("GET", key) for key in keys], time.monotonic() + 10)
        verdict = lambda key, got: "sound" if got == value_of(key, 4096) else "gone" if got is None else str(got)[:60]
        return dict(collections.Counter(map(verdict, keys, seen)))

    lab.say(seen := read())
    if not lab.converges(20):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    seen = read()
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
