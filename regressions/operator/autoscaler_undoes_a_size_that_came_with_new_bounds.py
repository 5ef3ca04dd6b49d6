#!/usr/bin/env python3
"""Under `autoscale`, "if you choose a size yourself [...] that size stands for a day" (docs/planning.md).

A cluster of 3 has had a quiet day, with `autoscale: {min: 3, max: 5}`. Ahead of a peak, its file is edited to ask for 6 members,
and `max` is raised to 9 to make room for them. It must still have 6 members half a minute later.

With --control `max` was 9 all along. See support/quiet_day.py for how the day is made.
"""

import quiet_day
from harness import *

SPEC = {"coordinators": 3, "shards": 8, "window": "any"}
HOSTS = [f"{zone}-{number}" for zone in "abc" for number in (1, 2)]

with Lab() as lab:
    signal.alarm(280)
    bounds = {"min": 3, "max": 9 if "--control" in sys.argv else 5}
    quiet_day.start(lab, HOSTS, {"db": {"members": 3, "autoscale": bounds, **SPEC}})
    lab.load(2)
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(members=6, autoscale={"min": 3, "max": 9}, **SPEC)).stdout)
    began, size = time.monotonic(), lambda: lab.get("clusters")["db"]["spec"]["members"]
    lab.until(lambda: size() != 6, 30, 0.5)
    lab.figure = f"{time.monotonic() - began:.0f} s after a person asked for 6 members, the spec has {size()}"
    lab.say("\n".join(row["message"] for row in lab.json("events") if row["reason"] in ("Requested", "Autoscaled")))
    lab.expect(size() == 6, "the person's size stands")
