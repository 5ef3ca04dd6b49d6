#!/usr/bin/env python3
"""A power cut takes two zones of five for good, and `ebb recover` restarts the quorum. Five coordinators no longer fit in five zones.

Shards must serve reads, take no writes under the one coordinator, and `status` must say what ends that. Lowering
`coordinatorZones` must then do so. With --control each of the two zones keeps a host.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10)
    lab.url, members, voters = lab.json("endpoint", "db")["url"], lab.members(), lab.status()["coordinators"]
    keys = [f"k{n}" for n in range(100)]
    client = lambda *words: [Client(lab.url, 2).call(words[0], key, *words[1:]) for key in keys]
    assert client("SET", "old") == ["OK"] * len(keys)
    gone = [name for name, it in members.items() if it["zone"] in "de" and (name in voters or not control)]
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "down", *(members[name]["host"] for name in gone))
    lab.ebb("chaos", "revive", *(name for name in members if name not in gone))
    time.sleep(8)
    lab.say(lab.recover(gone).stdout.splitlines()[-2:])
    lab.expect(lab.until(lambda: client("GET") == [b"old"] * len(keys), 20), "every shard serves reads")
    if not control:
        lab.show()
        lab.expect(lab.status()["shards"]["writable"] == 0, "no shard takes writes")
        lab.expect("coordinatorZones" in lab.complaints(), "status says what to change")
        lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, coordinatorZones=3))
    lab.expect(lab.until(lambda: client("SET", "new") == ["OK"] * len(keys), 30), "every shard takes writes")
    lab.figure = f"writes under {len(lab.status()['coordinators'])} coordinators"
