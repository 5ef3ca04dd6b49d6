#!/usr/bin/env python3
"""A shard's three replicas are cut off from all but a client, which writes for 12 s. Their power fails. Two come back on disks from
before the cut, and the third on an empty one.

Either the shard waits, or it has every acknowledged write. With --control nothing is cut off.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=64)
    lab.url, voters, pods = lab.json("endpoint", "db")["url"], lab.status()["coordinators"], lab.get("pods")
    side = lambda shard: sorted(replica["member"] for replica in shard["replicas"])
    shard = next(shard for shard in lab.json("shards", "db") if not set(side(shard)) & set(voters))
    *old, third = apart = side(shard)
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    host, port = pods[shard["primary"]]["address"].rsplit(":", 1)
    link = Link((host, int(port)), Client(lab.url).password, 10)
    # A named library isn't sent on to a host's gateway.
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    assert link.call("SET", key, time.monotonic()) == "OK"
    lab.ebb("chaos", "snapshot", *old)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "partition", *apart)
    acknowledged, deadline = [], time.monotonic() + 12
    while (now := time.monotonic()) < deadline:
        acknowledged += [now] if link.call("SET", key, now) == "OK" else []
        time.sleep(0.1)
    lab.ebb("chaos", "down", *apart)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "wipe", third)
    lab.ebb("chaos", "drop-marks", *apart)
    lab.ebb("chaos", "heal")
    [seen] = Client(lab.url, 1).insist([("GET", key)], time.monotonic() + 15)
    assert acknowledged
    lost = [] if isinstance(seen, Refusal) else [at for at in acknowledged if at > float(seen)]
    span = lost[-1] - lost[0] if lost else 0
    lab.figure = f"{span:.1f} s of writes were lost; the read gave {seen!r}"
    lab.expect(not lost, "no acknowledged write is lost")
