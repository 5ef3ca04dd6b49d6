#!/usr/bin/env python3
"""A cut link must not stop a shard for as long as it lasts, just because its replicas' machines have rebooted.

A shard's three replicas reboot (no marks), with sound disks. One of them can then reach the coordinators' leader, but not
the two others. Nine of ten members, all five zones and the coordinators are well. The shard must serve again within 75 s.
02cd9fd serves after 5 s.

--control keeps the marks.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=10, coordinators=5, shards=20)
    lab.url = lab.json("endpoint", "db")["url"]
    voters, shards = lab.status()["coordinators"], lab.json("shards", "db")
    holders = lambda key: sorted(
        (
            replica["member"]
            for shard in shards
            if shard["slots"][0] <= slot(key) <= shard["slots"][1]
            for replica in shard["replicas"]
        ),
        key=lambda member: member in voters,
    )
    key = next(key for key in (f"k{n}" for n in range(999)) if holders(key)[1] not in voters)
    third, *two = holders(key)
    assert Client(lab.url).insist([("SET", key, "v")], time.monotonic() + 5) == ["OK"]
    lab.ebb("chaos", "down", *two, third)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", *two, third)
    lab.ebb("chaos", "revive", third)
    time.sleep(1.5)
    lab.ebb("chaos", "partition", third, "--from", ",".join(two))
    lab.ebb("chaos", "revive", *two)
    began = time.monotonic()
    served = lab.until(lambda: Client(lab.url, 3).call("GET", key) == b"v", 75, 0.5)
    lab.figure = f"{'served' if served else 'still nothing served'} after {time.monotonic() - began:.0f} s"
    lab.show()
    lab.expect(served, "the shard serves while the link is cut")
    lab.ebb("chaos", "heal")
    lab.converges(30)
