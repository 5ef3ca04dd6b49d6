#!/usr/bin/env python3
# Expected to fail
"""A power cut takes two zones of five for good, and `ebb recover` restarts the quorum in the other three.

That one command must bring writes back, since every shard has three zones. With --control `coordinatorZones` is 3 from the start.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, **({"coordinatorZones": 3} if "--control" in sys.argv else {}))
    lab.url, members = lab.json("endpoint", "db")["url"], lab.members()
    gone = [name for name, it in members.items() if it["zone"] in "de"]
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "down", *(members[name]["host"] for name in gone))
    lab.ebb("chaos", "revive", *(name for name in members if name not in gone))
    time.sleep(8)
    lab.recover(gone)
    replies = Client(lab.url, 2).insist([("SET", f"k{n}", "x") for n in range(100)], time.monotonic() + 30)
    lab.figure = f"{replies.count('OK')} of 100 writes were taken"
    lab.expect(set(replies) == {"OK"}, "every shard takes writes")
