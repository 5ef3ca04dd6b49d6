#!/usr/bin/env python3
"""A power cut takes two of a default cluster's five machines for good, and `ebb recover` restarts the quorum. Three members are left,
in three zones. The person does what `status` and the runbook say, and lowers `coordinatorZones` as far as it goes.

Shards must then take writes, under 3 coordinators in 3 zones. With --control the person lowers `coordinators` too.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=12, replaceAfter="10s")
    lab.url, members = lab.json("endpoint", "db")["url"], lab.members()
    lab.fill(1)
    gone = [name for name, it in members.items() if it["zone"] in "de"]
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "down", *(members[name]["host"] for name in gone))
    lab.ebb("chaos", "revive", *(name for name in members if name not in gone))
    time.sleep(8)
    lab.recover(gone)
    lab.show()
    fewer = {"coordinators": 3} if "--control" in sys.argv else {}
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, shards=12, replaceAfter="10s", coordinatorZones=3, **fewer))
    writable = lambda: lab.status()["shards"]["writable"]
    is_writable = lab.until(lambda: writable() == 12, 45)
    lab.show()
    lab.figure = f"{writable()} of 12 shards take writes, under {len(lab.status()['coordinators'])} coordinators"
    lab.expect(is_writable, "every shard takes writes")
    lab.expect(sorted(lab.status()["coordinators"]) == sorted(set(members) - set(gone)), "all three have seats")
