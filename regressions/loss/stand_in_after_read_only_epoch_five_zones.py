#!/usr/bin/env python3
"""The same as stand_in_after_read_only_epoch.py, with the default five zones and coordinators, and two whole zones lost.

A shard is on A, B and C. C and a spare member D go down while the other spare's disk hangs, so the shard is read-only
for a moment. D returns and stands in, and writes are acknowledged again. Then the zones of A and B lose their disks.
C's files and D's log hold every acknowledged write, so the shard must come back with all of them, and with no person.

With --control no disk hangs, so there is no read-only epoch.
"""

from harness import *

CONTROL = "--control" in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8)
    lab.ebb("scale", "db", "--drain-rate", "4KiB")  # So that a repair takes a while, as it does at a real size.
    replicas = lambda: [replica["member"] for replica in lab.json("shards", "db")[0]["replicas"]]
    zone = {name: member["zone"] for name, member in lab.members().items()}
    a, b, c = replicas()
    d, e = (name for name in zone if name not in (a, b, c))
    client, keys = Client(lab.url, 20), [f"key:{n}" for n in range(200)]
    client.link(client.seed).call("AUTH", "proxy", client.password)

    def write(value):
        return client.insist([("SET", key, value) for key in keys], time.monotonic() + 20).count("OK")

    lab.expect(write("old") == len(keys), f"the shard is on {a}, {b} and {c}, and takes writes")
    if not CONTROL:
        lab.ebb("chaos", "slow", e, "--disk", "12s")
        time.sleep(0.7)
    lab.ebb("chaos", "down", c, d)
    if not CONTROL:
        lab.expect(lab.until(lambda: len(replicas()) == 2, 15), "it has two replicas")
    lab.ebb("chaos", "revive", d)
    lab.expect(write("new") == len(keys), f"{len(keys)} more writes are acknowledged, on {replicas()}")

    for fault in ("down", "wipe"):
        lab.ebb("chaos", fault, zone[a], zone[b])
    lab.ebb("chaos", "heal")
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.say(f"zones {zone[a]} and {zone[b]} have lost their disks, and every member is up again")
    if not lab.converges(45):
        lab.say("ebb recover\n" + lab.ebb("recover", "db", "--accept-data-loss", "db", check=False).stdout)
        lab.ebb("wait", "db", "--timeout", "30s", check=False)
    seen = collections.Counter(Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 10))
    lab.expect(seen == {b"new": len(keys)}, "every key has its last acknowledged value")
    lab.figure = f"values read back: {dict(seen)}"
