#!/usr/bin/env python3
"""`status` names a broken link "until it ends", and a third replica leads only meanwhile (docs/health.md, Broken links).

Three quiet members. Two can't reach each other for 12 s, and one of them restarts meanwhile. Then the link heals, and clients write.
With --control no member restarts.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    led = lambda: dict(collections.Counter(shard["primary"] for shard in lab.json("shards", "db")))
    assert lab.until(lambda: len(led()) == 3, 10)
    hub = lab.status()["coordinatorHealth"]["leader"]
    one, other = (member for member in lab.members() if member != hub)
    lab.ebb("chaos", "partition", one, "--from", other)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", one)
    lab.load(1)
    time.sleep(12)
    lab.say(f"{led()} {lab.complaints()}")
    lab.ebb("chaos", "heal")
    lab.expect(lab.until(lambda: "carries nothing" not in lab.complaints(), 60, 1), "the warning ends within 60 s")
    lab.expect(lab.until(lambda: len(led()) == 3, 5), "all three lead again")
    lab.show()
    lab.figure = f"primaries {led()}, warnings {lab.status()['warnings']}"
