#!/usr/bin/env python3
"""A stand-in that is known to have lost part of its log must be filled at once, since it no longer protects the third zone.

One replica is away for maintenance, and a stand-in spills its log to a file. One bit flips in an entry there, and the scrub finds it.
The two full replicas then lose their disks.

--control flips no bit, and the stand-in must then stay as it is.
"""

from harness import *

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
    if "--control" in sys.argv:
        time.sleep(15)
        lab.expect(not all(it["full"] for it in replicas()), "no copy is made during maintenance")
    else:
        for path in spills():
            data = path.read_bytes()
            at = data.index(last)
            spoil_table(path, at)
        assert lab.until(lambda: "found damage" in lab.ebb("logs", stand_in).stdout, 150, 1), "the scrub found nothing"
        lab.expect(lab.until(lambda: all(it["full"] for it in replicas()), 20), "the shard has three full copies")
    lab.ebb("chaos", "down", *full)
    lab.ebb("chaos", "wipe", *full)
    lab.ebb("chaos", "revive", away, *full)
    lab.ebb("maintenance", lab.members()[away]["host"], "--for", "0s", check=False)
    keys = list(lab.filled)
    seen = Client(lab.url, 40).insist([("GET", key) for key in keys], time.monotonic() + 40)
    sound = sum(got == value_of(key, 4096) for key, got in zip(keys, seen))
    lab.figure = f"{sound} of {len(keys)} acknowledged keys read back"
    lab.expect(sound == len(keys), "every key reads back")
