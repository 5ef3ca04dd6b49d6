#!/usr/bin/env python3
"""A shrink from nine members to six has excluded its leavers. Then half of the members that stay die, which are no coordinators.

Six of nine members are up, so every key with a replica on one must take writes once the leases have run out.
With --control only one dies.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=200, members=9, coordinators=3, shards=9, drainRate="1MiB")
    leavers = lab.scale(6)
    assert lab.until(lambda: all("excluded" in lab.stages()[name] for name in leavers), 20)
    members, voters = lab.members(), lab.status()["coordinators"]
    dead = [it["host"] for name, it in members.items() if name not in leavers + voters]
    assert len(dead) == 3
    dead = dead[: 1 if "--control" in sys.argv else 3]
    is_dead = lambda replica: members[replica["member"]]["host"] in dead
    gone = [shard["slots"] for shard in lab.json("shards", "db") if sum(map(is_dead, shard["replicas"])) == 3]
    lab.ebb("chaos", "down", *dead)
    time.sleep(25)
    keys = [f"key:{n}" for n in range(100)]
    writes = [("SET", key, "x") for key in keys if not any(first <= slot(key) <= last for first, last in gone)]
    assert len(writes) > 50
    written = Client(lab.url).insist(writes, time.monotonic() + 15).count("OK")
    lab.show()
    lab.figure = f"{written} of {len(writes)} keys can be written"
    lab.expect(written == len(writes), "every key can be written")
    lab.ebb("chaos", "heal")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=6, coordinators=3, shards=9))
    lab.converges(60, 6)
