#!/usr/bin/env python3
"""The coordinators are down for longer than two leases. Meanwhile the pods of all other members are deleted and get new addresses, apart
from one shard's three replicas.

That shard must answer every request. With --control no pod is deleted.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=4,b=4,c=4")
    lab.create(members=12, coordinators=3, shards=32)
    lab.url, voters = lab.json("endpoint", "db")["url"], lab.status()["coordinators"]
    names = lambda shard: {replica["member"] for replica in shard["replicas"]}
    shard = next(shard for shard in lab.json("shards", "db") if not names(shard) & set(voters))
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    client, replies = Client(lab.url), collections.Counter()
    assert client.call("SET", key, 0) == "OK"
    lab.ebb("chaos", "down", *voters)
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", *(set(lab.members()) - names(shard) - set(voters)), "--new-addresses")
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        replies[client.call("SET", key, 1)] += 1
        time.sleep(0.05)
    lab.ebb("chaos", "heal")
    lab.figure = f"the replies: {dict(replies)}"
    lab.expect(set(replies) == {"OK"}, "every write is acknowledged")
