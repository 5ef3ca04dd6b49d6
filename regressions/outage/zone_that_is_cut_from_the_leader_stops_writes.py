#!/usr/bin/env python3
"""A member that can't reach the coordinators' leader keeps its session through another, if its zone is needed (docs/health.md).

Six members in three zones. Both members of one zone are cut from the leader alone. With --control one of them is.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=6, coordinators=3, shards=16)
    members, leader = lab.members(), lab.status()["coordinatorHealth"]["leader"]
    zone = next(it["zone"] for it in members.values() if it["zone"] != members[leader]["zone"])
    apart = [name for name, member in members.items() if member["zone"] == zone]
    lab.ebb("chaos", "partition", *apart[: 1 if "--control" in sys.argv else 2], "--from", leader)
    began = time.monotonic()
    time.sleep(3)
    replies = Client(lab.url).insist([("SET", f"key:{n}", 1) for n in range(300)], began + 60)
    lab.figure = f"writes to all shards had ended {time.monotonic() - began:.1f} s into the cut"
    lab.expect(set(replies) == {"OK"}, "every shard takes writes within 60 s")
    lab.show()
    lab.ebb("chaos", "heal")
    lab.converges(60)
