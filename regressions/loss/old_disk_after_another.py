#!/usr/bin/env python3
"""An old copy of a disk must be noticed as long as its host has not rebooted, whatever the member ran on meanwhile.

Two members' disks come back empty while the third replica is down. The disks are then put back from snapshots. No host
reboots. The shards must wait for the third replica, and every acknowledged write must read back once it returns.

--twice puts the snapshots back two times instead of starting on empty disks first.
--control puts them back once, which Ebb notices.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=10, shards=40)
    # Two replicas of one shard that are no coordinators, so that the quorum stays out of it.
    voters = {name for name, member in lab.members().items() if member["coordinator"]}
    rows = [
        sorted((r["member"] for r in shard["replicas"]), key=voters.__contains__) for shard in lab.json("shards", "db")
    ]
    *OLD, THIRD = next(row for row in rows if row[1] not in voters)
    lab.url = lab.json("endpoint", "db")["url"]
    client, keys = Client(lab.url), [f"key:{n}" for n in range(400)]
    put = lambda value: client.insist([("SET", key, value) for key in keys], time.monotonic() + 10)
    assert set(put("old")) == {"OK"}
    lab.ebb("chaos", "snapshot", *OLD)
    assert set(put("new")) == {"OK"}
    lab.ebb("chaos", "down", *OLD, THIRD)

    def start_on(disk):
        lab.ebb("chaos", disk, *OLD)
        lab.ebb("chaos", "revive", *OLD)
        time.sleep(4)

    if "--control" not in sys.argv:
        start_on("restore" if "--twice" in sys.argv else "wipe")
    start_on("restore")
    time.sleep(6)
    lab.show()
    lab.ebb("chaos", "revive", THIRD)
    time.sleep(5)
    lab.ebb("wait", "db", "--timeout", "40s", check=False)
    lab.show()
    seen = collections.Counter(Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 15))
    lab.figure = f"{len(keys)} keys were overwritten with 'new', and read back as {dict(seen)}"
    lab.expect(set(seen) == {b"new"}, "every acknowledged write reads back")
