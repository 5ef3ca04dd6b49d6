#!/usr/bin/env python3
"""A host dies, and its replicas are being rebuilt, slowly. Maintenance is asked for on the two hosts, in two other
zones, that have the only two copies of some of its shards.

Stopping them would take out a third zone of those shards, so that must be refused without `--force`.
With `--control` it is asked for 3 s after the death instead of 22 s, before the rebuild has begun.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=32, members=10, coordinators=3, drainRate="20KiB")
    members = lab.members()
    plain = {name for name, it in members.items() if not it["coordinator"]}
    sets = collections.Counter(tuple(sorted(r["member"] for r in it["replicas"])) for it in lab.json("shards", "db"))
    dead, *others = next(names for names, _ in sets.most_common() if set(names) <= plain)
    hosts = [members[name]["host"] for name in others]
    lab.ebb("chaos", "down", members[dead]["host"])
    time.sleep(3 if "--control" in sys.argv else 22)
    copies = lambda shard: {it["member"] for it in shard["replicas"] if it["full"]} - {dead}
    only_there = [it["id"] for it in lab.json("shards", "db") if copies(it) <= set(others)]
    lab.say(f"{len(only_there)} shards have their only copies on {hosts}")
    done = lab.ebb("maintenance", *hosts, "--for", "30m", check=False)
    lab.say(f"maintenance exits {done.returncode}: {done.stdout}{done.stderr}")
    lab.expect(done.returncode == 3 or not only_there, "the maintenance is refused")
    if done.returncode == 0:
        lab.ebb("chaos", "down", *hosts)
        time.sleep(5)
        lab.show()
    lab.figure = f"exit {done.returncode}, {lab.status()['shards']['byCopies'][0]} shards with no live copy"
    lab.ebb("chaos", "heal")
