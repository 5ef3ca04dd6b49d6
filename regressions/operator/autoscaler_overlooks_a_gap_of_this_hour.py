#!/usr/bin/env python3
"""The autoscaler shrinks only after a whole day in which "no hour may have a gap of over six minutes, whether from an outage,
a repair or a stopped orchestrator" (docs/planning.md).

After a quiet day the orchestrator is stopped for 8 minutes. The cluster must then keep its size. --control stops it for 12.
Run it with TIMEOUT=1200, before minute 42 of an hour. See support/quiet_day.py for how the day is made.
"""

import quiet_day
from harness import *

SPEC = {"members": 4, "coordinators": 3, "shards": 4, "window": "any", "autoscale": {"min": 3, "max": 9}}
minutes = 12 if "--control" in sys.argv else 8

with Lab() as lab:
    signal.alarm(1150)
    quiet_day.start(lab, ["a-1", "b-1", "c-1"], {"db": SPEC}, pause=True)
    hour = time.gmtime().tm_hour
    lab.ebb("down")
    time.sleep(60 * minutes)
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    lab.until(lambda: lab.ebb("resume", "db", check=False).returncode == 0, 30, 1)
    size = lambda: lab.get("clusters")["db"]["spec"]["members"]
    lab.until(lambda: size() != 4, 30, 0.5)
    assert time.gmtime().tm_hour == hour, "the gap must lie in one hour"
    lab.say(lab.ebb("plan").stdout)
    lab.figure = f"after a gap of {minutes} minutes, a cluster of 4 has {size()} members"
    lab.expect(size() == 4, "it isn't shrunk")
