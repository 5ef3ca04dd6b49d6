#!/usr/bin/env python3
"""A zone of three is away for a moment, and its members come back one after another. Then two disks are lost.

The first member to return stands in for the shard's third replica, and writes are acknowledged again. The shard's two
other replicas then lose their disks, and the third returns with its files. Those files and the stand-in's log hold
every acknowledged write between them, so the shard must be rebuilt from them, with no person and no loss.

With --control the stand-in never goes away, so the shard has no read-only epoch of two replicas in between.
"""

from harness import *

CONTROL = "--control" in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=36)
    lab.url = lab.json("endpoint", "db")["url"]
    voters, zone = set(lab.status()["coordinators"]), {name: it["zone"] for name, it in lab.members().items()}
    holders = lambda shard: {replica["zone"]: replica["member"] for replica in shard["replicas"]}
    # The coordinators keep their quorum throughout.
    shard = next(it for it in lab.json("shards", "db") if not {holders(it)["a"], holders(it)["b"]} & voters)
    first, second, third = (holders(shard)[name] for name in "abc")
    zone_c = [name for name in zone if zone[name] == "c"]
    stand_in = next(name for name in zone_c if name != third)
    now = lambda: next(it for it in lab.json("shards", "db") if it["id"] == shard["id"])
    tag = next(str(n) for n in range(99999) if shard["slots"][0] <= slot(str(n)) <= shard["slots"][1])
    client = Client(lab.url, 10)
    client.link(client.seed).call("AUTH", "proxy", client.password)
    keys = [f"{{{tag}}}:{n}" for n in range(200)]

    def write(value):
        return client.insist([("SET", key, value) for key in keys], time.monotonic() + 10).count("OK")

    lab.expect(write("old") == len(keys), f"shard {shard['id']} is on {first}, {second} and {third}, and takes writes")
    lab.ebb("chaos", "down", *(name for name in zone_c if not (CONTROL and name == stand_in)))
    if not CONTROL:
        lab.expect(lab.until(lambda: len(now()["replicas"]) == 2, 10), "with zone c away it has two replicas")
        lab.ebb("chaos", "revive", stand_in)
    lab.expect(lab.until(lambda: holders(now()).get("c") == stand_in, 10), f"{stand_in} stands in for {third}")
    lab.expect(write("new") == len(keys), f"{len(keys)} more writes are acknowledged")

    for fault in ("down", "wipe"):
        lab.ebb("chaos", fault, first, second)
    lab.ebb("chaos", "heal")
    lab.say(f"{first} and {second} have lost their disks, and every member is up again")
    if not lab.converges(45):
        lab.say("ebb recover\n" + lab.ebb("recover", "db", "--accept-data-loss", "db", check=False).stdout)
        lab.ebb("wait", "db", "--timeout", "30s", check=False)
    seen = collections.Counter(Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 10))
    lab.expect(seen == {b"new": len(keys)}, "every key has its last acknowledged value")
    lab.figure = f"values read back: {dict(seen)}"
