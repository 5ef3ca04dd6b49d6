#!/usr/bin/env python3
"""Two coordinators come back from a power cut on old disks. Two others had been down since before those were copied, and the fifth is late.

The map has then gone back in time, and no longer knows of the stand-in that has a shard's latest writes. No read may be stale, and every
acknowledged write must read back, after `ebb recover` if `status` asks for it. With --control no disk is old.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=10, coordinators=5, shards=80)
    voters, members = set(lab.status()["coordinators"]), list(lab.members())
    rows = [
        sorted((r["member"] for r in shard["replicas"]), key=voters.__contains__) for shard in lab.json("shards", "db")
    ]
    third, *old = next(row for row in rows if row[0] not in voters and row[1] in voters)
    late, *behind = sorted(voters - set(old))
    lab.url = lab.json("endpoint", "db")["url"]
    keys = [f"key:{n}" for n in range(800)]
    put = lambda value: Client(lab.url, 10).insist([("SET", key, value) for key in keys], time.monotonic() + 10)
    get = lambda seconds: Client(lab.url, 1).insist([("GET", key) for key in keys], time.monotonic() + seconds)
    lab.ebb("chaos", "down", *behind)
    assert set(put("old")) == {"OK"}
    time.sleep(3)
    lab.ebb("chaos", "snapshot", *old)
    lab.ebb("chaos", "down", third)
    assert set(put("new")) == {"OK"}
    lab.ebb("chaos", "down", *members)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(name for name in members if name != late))
    time.sleep(10)
    lab.ebb("chaos", "revive", late)
    if lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode != 0:
        lab.show()
        lab.expect(b"old" not in get(2), "no read is stale")
        lab.expect("--control" not in sys.argv and "ebb recover" in lab.complaints(), "`status` asks for `ebb recover`")
        lab.ebb("recover", "db", "--accept-data-loss", "db")
        lab.ebb("wait", "db", "--timeout", "60s")
    seen = collections.Counter(get(15))
    lab.figure = f"the keys read back as {dict(seen)}"
    lab.expect(set(seen) == {b"new"}, "every acknowledged write reads back")
