#!/usr/bin/env python3
"""The power fails in a healthy cluster, but one machine runs for 4 s longer on its battery. Another never boots again.

No disk is old, empty or damaged, the coordinators were up until the cut, and nothing was written after it. So every key must be served
again without `ebb recover`, at the latest once the dead host is forgotten. With --control all machines stop at once. With --late the dead machine boots after all, and is not forgotten.
"""

from harness import *
from outages import expect_wait

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, shards=40)
    lab.url, keys = lab.json("endpoint", "db")["url"], [f"key:{n}" for n in range(400)]
    assert set(Client(lab.url, 10).insist([("SET", key, "x") for key in keys], time.monotonic() + 10)) == {"OK"}
    time.sleep(3)
    members, hosts = lab.members(), list(lab.get("hosts"))
    dead, spared = [member["host"] for member in members.values() if not member["coordinator"]][:2]
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *(host for host in hosts if host != spared))
        time.sleep(4)
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(host for host in hosts if host != dead))
    time.sleep(3)
    writable = lambda: (lab.status()["shards"] or {}).get("writable", 0)
    lab.expect(not lab.until(lambda: writable() == 40, 50, 1), "no timer ends the wait")
    expect_wait(lab, dead)
    lab.ebb(*(["chaos", "revive"] if "--late" in sys.argv else ["forget"]), dead)
    lab.expect(lab.until(lambda: writable() == 40, 25, 1), "every shard takes writes again")
    client = Client(lab.url, 5)
    old = client.insist([("GETSET", key, "x") for key in keys], time.monotonic() + 8)
    lab.expect(set(old) == {b"x"}, "every key has its value, and takes a write")
    lab.show()
    lab.figure = f"{writable()} of 40 shards take writes"
