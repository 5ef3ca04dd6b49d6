#!/usr/bin/env python3
"""A power cut takes zones d and e for good. After `ebb recover` and a lower `coordinatorZones`, as the runbook says, four members
in three zones fill 3 of the 5 seats. Then a coordinator dies whose zone has a live member with no seat.

That member must take the seat, so that the quorum can again lose one. With --control the person lowers `coordinators` too.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=1,c=1,d=1,e=1")
    spec = {"members": 6, "shards": 12}
    lab.create(**spec)
    members = lab.members()
    gone = [name for name, it in members.items() if it["zone"] in "de"]
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "down", *(members[name]["host"] for name in gone))
    lab.ebb("chaos", "revive", *(name for name in members if name not in gone))
    time.sleep(8)
    lab.recover(gone)
    fewer = {"coordinators": 3} if "--control" in sys.argv else {}
    lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, coordinatorZones=3, **fewer))
    lab.expect(lab.until(lambda: lab.status()["shards"]["writable"] == 12, 45), "every shard takes writes")
    lab.load(1)
    seats = lab.status()["coordinators"]
    spare, dead = sorted((name for name, it in members.items() if it["zone"] == "a"), key=lambda name: name in seats)
    lab.ebb("chaos", "down", dead)
    lab.expect(lab.until(lambda: spare in lab.status()["coordinators"], 40, 1), f"{spare} takes the seat of {dead}")
    lab.show()
    lab.figure = f"the coordinators: {lab.status()['coordinatorHealth']}"
    lab.ebb("chaos", "revive", dead)
