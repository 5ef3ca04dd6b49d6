#!/usr/bin/env python3
"""Some shards take writes for 10 s while the coordinators are down. The power fails. Two of their replicas come back on disks from
before those writes, and the third on an empty one, so the shards rightly wait for a person. Then the coordinators change their leader,
and the members that are neither replicas nor coordinators find the new one under 2 s late.

The shards must go on waiting, and no read may be stale. With --control the leader stays.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, coordinators=3, shards=40)
    lab.url, voters, members = lab.json("endpoint", "db")["url"], set(lab.status()["coordinators"]), list(lab.members())
    holders, shards = (
        lambda shard: frozenset(replica["member"] for replica in shard["replicas"]),
        lab.json("shards", "db"),
    )
    [(trio, _)] = collections.Counter(holders(it) for it in shards if len(holders(it) & voters) == 1).most_common(1)
    *old, third = [*trio & voters, *sorted(trio - voters)]
    key_in = lambda first, last: next(key for n in range(9999) if first <= slot(key := f"key:{n}") <= last)
    keys = [key_in(*shard["slots"]) for shard in shards if holders(shard) == trio]
    lab.say(f"old disks: {old}; empty: {third}; coordinators: {sorted(voters)}")
    put = lambda value: set(Client(lab.url, 10).insist([("SET", key, value) for key in keys], time.monotonic() + 10))

    def stale():
        seen = []
        readers = [
            threading.Thread(target=lambda it=key: seen.append(Client(lab.url, 1).call("GET", it))) for key in keys
        ]
        [reader.start() for reader in readers], [reader.join() for reader in readers]
        return [value for value in seen if not isinstance(value, Refusal) and value != b"10"]

    assert put(0) == {"OK"}
    lab.ebb("chaos", "down", *voters - trio)
    lab.ebb("chaos", "snapshot", *old)
    for second in range(1, 11):
        assert put(second) == {"OK"}
        time.sleep(1)
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "wipe", third)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *members)
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    lab.show()
    lab.expect(not stale(), "no read is stale after the power cut")

    if "--control" not in sys.argv:
        # A restart of a replica would call for a new proposal, which is another case.
        leader = lab.status()["coordinatorHealth"]["leader"]
        late = set(members) - trio - voters
        lab.ebb("chaos", "freeze", *late)
        lab.ebb("chaos", "freeze" if leader in trio else "kill", leader)
        time.sleep(1.3)
        lab.ebb("chaos", "thaw", leader, check=False)
        time.sleep(0.5)
        lab.ebb("chaos", "heal")
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    lab.show()
    seen = stale()
    lab.figure = f"{len(seen)} of {len(keys)} shards serve {set(seen) or 'an old value'}, where 10 was acknowledged; the state is {lab.status()['state']}"
    lab.expect(not seen, "no read is stale")
