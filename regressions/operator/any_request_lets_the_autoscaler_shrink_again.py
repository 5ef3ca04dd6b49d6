#!/usr/bin/env python3
"""The autoscaler shrinks a cluster only if it "hasn't been autoscaled for a day" (docs/planning.md).

After a quiet day, a batch of keys fills a cluster, and the autoscaler grows it. The keys are deleted again. Somebody then
changes `logLevel`, which has nothing to do with the size. The cluster must keep its size.

--control leaves `logLevel` alone. See support/quiet_day.py for how the day is made.
"""

import quiet_day
from harness import *

SPEC = {"members": 3, "coordinators": 3, "shards": 32, "window": "any", "volumeSize": "100MiB"}
SPEC["autoscale"] = {"min": 3, "max": 9}

with Lab() as lab:
    signal.alarm(290)
    quiet_day.start(lab, [f"{zone}-{number}" for zone in "abc" for number in (1, 2)], {"db": SPEC})
    size = lambda: lab.get("clusters")["db"]["spec"]["members"]
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(83, "batch")
    assert lab.until(lambda: size() > 3, 30, 0.5), "it never grew"
    lab.converges(40)
    grown, client = size(), Client(lab.url)
    client.insist([("DEL", key) for key in lab.filled], time.monotonic() + 20)
    lab.filled.clear()
    assert lab.until(lambda: lab.json("plan", "db")[0]["leastSafeMembers"] == 3, 60, 1), "the keys' room wasn't freed"
    time.sleep(9)
    lab.say(lab.ebb("plan").stdout)
    assert size() == grown
    if "--control" not in sys.argv:
        lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, config={"logLevel": "debug"})).stdout)
    lab.until(lambda: size() != grown, 40, 0.5)
    changes = [f"{row['at'][11:19]} {row['message']}" for row in lab.json("events") if row["reason"] == "Autoscaled"]
    lab.say("\n".join(changes))
    lab.figure = f"it was grown to {grown} members, and now has {size()}"
    lab.expect(size() == grown, "it isn't shrunk on the day on which it was grown")
