#!/usr/bin/env python3
"""`ebb maintenance` must not accept, without --force or a warning, hosts whose absence stops every write.

Its --force is for "even if stopping these hosts would leave shards or the coordinators without service". A cluster spans 4 zones,
and two are put in maintenance and stopped. Either the request is refused or warns, or writes go on.

--control takes one zone.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2", members=8, coordinatorZones=4, mib=2)
    seats = collections.Counter(row["zone"] for row in lab.members().values() if row["coordinator"])
    zones = [zone for zone in sorted(seats) if seats[zone] == 1][: 1 if "--control" in sys.argv else 2]
    hosts = [f"{zone}-{number}" for zone in zones for number in (1, 2)]
    done = lab.ebb("maintenance", *hosts, "--for", "30m", check=False)
    lab.say(f"ebb maintenance {' '.join(hosts)}: exit {done.returncode}: {done.stdout}{done.stderr}".strip())
    lab.figure = "it was refused, or warned of"
    if done.returncode == 0 and not done.stderr:
        lab.ebb("chaos", "down", *hosts)
        time.sleep(10)
        shards = lab.status()["shards"]
        lab.expect(shards["writable"] == shards["total"], "every shard takes writes while the hosts are away")
        lab.figure = f"{shards['writable']} of {shards['total']} shards took writes"
        lab.ebb("chaos", "heal")
        lab.converges(40)
