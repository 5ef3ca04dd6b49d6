#!/usr/bin/env python3
"""A healthy cluster with three coordinators takes writes for 20 s, and the power fails. Two coordinators come back on disks from before
those writes. Every other disk is sound, and the third coordinator's zone is 45 s late.

Shards on those two disks must wait for their third replica. No read may be stale, and every acknowledged write must read back in the end.
With --control the third coordinator's zone is on time. With --forget a person gives it up, and only a shard with no other sound disk may lose writes.
"""

from harness import *
from outages import expect_wait, forget_awaited

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=10, coordinators=3, shards=80)
    lab.url, voters, members, hosts = (
        lab.json("endpoint", "db")["url"],
        lab.status()["coordinators"],
        lab.members(),
        list(lab.get("hosts")),
    )

    def choose():
        """Two coordinators that share a shard with the third one's zone."""
        for shard in lab.json("shards", "db"):
            old = [replica["member"] for replica in shard["replicas"] if replica["member"] in voters][:2]
            late = {members[name]["zone"] for name in voters if name not in old}
            if len(old) == 2 and late <= {replica["zone"] for replica in shard["replicas"]}:
                return old, *late

    while not (chosen := choose()):
        lab.ebb("replace", "db", random.choice(voters))
        lab.ebb("wait", "db", "--timeout", "30s")
        voters, members = lab.status()["coordinators"], lab.members()
    old, late = chosen
    lab.say(f"old disks: {old}; late: zone {late}")
    keys = [f"key:{n}" for n in range(800)]
    put = lambda value: set(Client(lab.url, 10).insist([("SET", key, value) for key in keys], time.monotonic() + 10))
    is_spared = lambda shard: any(it["member"] not in old and it["zone"] != late for it in shard["replicas"])
    spared = [shard["slots"] for shard in lab.json("shards", "db") if is_spared(shard)]
    unspared = [it for shard in lab.json("shards", "db") if not is_spared(shard) for it in shard["replicas"]]
    holders = {it["member"] for it in unspared} - set(old)
    assert put(0) == {"OK"}
    time.sleep(4)
    lab.ebb("chaos", "snapshot", *old)
    for turn in range(1, 5):
        assert put(turn) == {"OK"}
        time.sleep(5)

    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(host for host in hosts if host[0] != late or "--control" in sys.argv))
    away = [host for host in hosts if host[0] == late]
    if "--forget" in sys.argv:
        forget_awaited(lab, *away)
        at_risk = [key for key in keys if not any(first <= slot(key) <= last for first, last in spared)]
        keys = [key for key in keys if key not in at_risk]
    elif "--control" not in sys.argv:
        expect_wait(lab, *away)
    lab.ebb("wait", "db", "--timeout", "45s", check=False)
    lab.show()
    lab.ebb("chaos", "heal")
    lab.ebb("wait", "db", "--timeout", "30s", check=False)
    lab.show()
    seen = Client(lab.url, 3).insist([("GET", key) for key in keys], time.monotonic() + 10)
    stale = [value for value in seen if not isinstance(value, Refusal) and value != b"4"]
    lab.figure = (
        f"{len(stale)} of {len(keys)} keys lack their last 20 s of writes; the state is {lab.status()['state']}"
    )
    lab.expect(not stale, "no read is stale")
    lab.expect(set(seen) == {b"4"}, "with every machine back, every key reads back")
    if "--forget" in sys.argv:
        rest = Client(lab.url, 3).insist([("GET", key) for key in at_risk], time.monotonic() + 10)
        lab.expect(set(rest) <= {b"0", b"4"}, f"the rest are as last written, or as on the snapshots: {set(rest)}")
        for name in holders if b"0" in rest else []:
            aside = lab.home / "hosts" / members[name]["host"] / "volumes" / "set-aside"
            lab.expect(lab.until(lambda: any(aside.rglob("*.log")), 15), f"the disk of {name} is kept")
            events = lambda: lab.ebb("events").stdout.splitlines()
            lab.expect(
                lab.until(lambda: any(f"{name} " in it and "set-aside" in it for it in events()), 10), "and reported"
            )
