#!/usr/bin/env python3
"""A flipped bit in the index of a stand-in's spill file must cost no write: all of its entries are sound.

One replica is away, and a stand-in logs the shard's writes and spills them to a file. One bit flips in that file's index.
The two full replicas then lose their disks, and the first returns. Its files and the stand-in's log have every write.

--noticed waits until the scrub has found the damage, and 15 s more, and writes further keys before the disks are lost.
--control flips no bit.
"""

import struct

from harness import *


def end_of_rows(table):
    at = 0
    while table[at : at + 3] == b"LSM" and table[at + 4] == 0:
        at += 33 + struct.unpack_from("<I", table, at + 21)[0]
    return at


with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, coordinators=5, shards=5)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1, prefix="{one}before", size=4096)
    replicas = lambda: next(s for s in lab.json("shards", "db") if s["slots"][0] <= slot("{one}") <= s["slots"][1])[
        "replicas"
    ]
    client = Client(lab.url, 10)
    away, *full = [replica["member"] for replica in replicas()]
    lab.ebb("maintenance", lab.members()[away]["host"], "--for", "5m")
    lab.ebb("chaos", "down", away)
    stand_in = lab.until(lambda: [it["member"] for it in replicas() if not it["full"]], 10)[0]
    lab.fill(1, prefix="{one}during", size=4096)
    last = value_of(list(lab.filled)[-1], 4096)

    def spills():
        return [
            path for path in lab.home.glob(f"hosts/*/volumes/{stand_in}.*/data/*.table") if last in path.read_bytes()
        ]

    deadline = time.monotonic() + 60
    while not spills():
        assert time.monotonic() < deadline, "no spill came"
        client.insist([("SET", "{one}other", bytes(MIB))] * 4, deadline)
    time.sleep(1)
    lab.fill(1, prefix="{one}after", size=4096)
    assert [it["member"] for it in replicas() if not it["full"]] == [stand_in]
    for path in spills() * ("--control" not in sys.argv):
        data = path.read_bytes()
        at = end_of_rows(data) + 50
        spoil_table(path, at)
        lab.say(f"{stand_in}: flipped a bit at byte {at} of {len(data)}; the entries end at {end_of_rows(data)}")
    if "--noticed" in sys.argv:
        found = lambda: "found damage" in lab.ebb("logs", stand_in).stdout
        assert "--control" in sys.argv or lab.until(found, 100, 1), "the scrub found nothing"
        time.sleep(15)
        lab.show()
        lab.fill(1, prefix="{one}noticed", size=4096)
    lab.ebb("chaos", "down", *full)
    lab.ebb("chaos", "wipe", *full)
    lab.ebb("chaos", "revive", away, *full)
    time.sleep(3)
    lab.ebb("maintenance", lab.members()[away]["host"], "--for", "0s", check=False)
    if not lab.converges(40):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(30)
    keys = list(lab.filled)
    seen = Client(lab.url, 40).insist([("GET", key) for key in keys], time.monotonic() + 10)
    verdict = lambda key, got: "sound" if got == value_of(key, 4096) else "gone" if got is None else str(got)[:60]
    seen = dict(collections.Counter(map(verdict, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
