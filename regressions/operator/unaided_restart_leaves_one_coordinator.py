#!/usr/bin/env python3
"""Five coordinators must span four zones. The power fails everywhere, and the zone with two seats is a minute late.

Nobody asks for anything, so the coordinators must still span four zones, counting those that are down. Then one other coordinator's machine
dies, and the late zone returns. Four of the five are up with sound disks, so they must lead without a person.
The dead machine's shards have only rebooted replicas left, so they must wait and say why, and take writes after one `ebb forget`.
With --control the processes die but no host reboots. With --forget a person gives the late zone up, and the rest must serve.
"""

from harness import *
from outages import expect_wait, forget_awaited

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2")
    lab.create(members=8, coordinators=5, coordinatorZones=4, shards=32)
    lab.url, keys = lab.json("endpoint", "db")["url"], [f"key:{n}" for n in range(200)]
    assert set(Client(lab.url, 10).insist([("SET", key, "x") for key in keys], time.monotonic() + 10)) == {"OK"}
    time.sleep(2)
    members, hosts, voters = lab.members(), list(lab.get("hosts")), lab.status()["coordinators"]
    [(late, _)] = collections.Counter(members[name]["zone"] for name in voters).most_common(1)
    lab.ebb("chaos", "down", *hosts)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(host for host in hosts if host[0] != late))
    forgets = "--forget" in sys.argv
    if "--control" not in sys.argv:
        (forget_awaited if forgets else expect_wait)(lab, *(host for host in hosts if host[0] == late))
    time.sleep(45)
    lab.show()
    seated = lab.status()["coordinators"]
    zones = {members[name]["zone"] for name in seated}
    lab.expect(len(zones) >= 4, f"the coordinators span 4 zones: {seated}")

    dead = next(name for name in seated if members[name]["zone"] != late)
    if not forgets:
        lab.ebb("chaos", "down", members[dead]["host"])
        lab.ebb("chaos", "revive", *(host for host in hosts if host[0] == late))
        if "--control" not in sys.argv:
            lab.expect(lab.until(lambda: lab.status()["shards"], 25), "the coordinators elect a leader by themselves")
            forget_awaited(lab, members[dead]["host"])
    time.sleep(3)
    writable = lambda: (lab.status()["shards"] or {}).get("writable", 0)
    lab.expect(lab.until(lambda: writable() == 32, 50, 1), "every shard takes writes within 50 s")
    lab.show()
    seen = Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 8)
    lab.expect(set(seen) == {b"x"}, "every key reads back")
    lab.ebb("chaos", "heal")
    time.sleep(5)
    seen = Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 8)
    lab.expect(set(seen) == {b"x"}, "and again with every machine back")
    lab.figure = (
        f"after 45 s the coordinators spanned {len(zones)} of 4 zones; in the end {writable()} of 32 shards take writes"
    )
