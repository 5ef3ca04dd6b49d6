#!/usr/bin/env python3
"""The autoscaler "grows at once", and rests only while the cluster "is paused, is in a rollout, or is carrying out a person's
request". If the cluster is too small and can't grow, `AutoscaleFailed` says why (docs/planning.md).

After a quiet day the autoscaler shrinks a cluster from 6 to 3, and the spec's `hold` keeps the leavers. A node is cordoned and
uncordoned, which leaves nothing to carry out. Then the data grows past what 3 members can hold. The cluster must grow, and
refuse no write. With EDIT=1 the spec's `replaceAfter` is changed instead. --control does neither. Needs kubectl.
See support/quiet_day.py for how the day is made.
"""

import quiet_day
from operators_tools import *

SPEC = {"members": 6, "coordinators": 3, "shards": 32, "window": "any", "hold": "24h", "volumeSize": "100MiB"}
SPEC["autoscale"] = {"min": 3, "max": 9}

with Lab() as lab:
    signal.alarm(290)
    quiet_day.start(lab, [f"{zone}-{number}" for zone in "abc" for number in (1, 2)], {"db": SPEC}, pause=True)
    lab.load(1)
    lab.ebb("resume", "db")
    assert lab.until(lambda: sum("drained" in it for it in lab.stages().values()) == 3, 40, 0.5), "it never shrank"
    if os.environ.get("EDIT") and "--control" not in sys.argv:
        lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, replaceAfter="2h")).stdout)
    elif "--control" not in sys.argv:
        for verb in ("cordon", "uncordon"):
            lab.say(kubectl(lab, verb, "a-1").stdout.read())
    lab.fill(84, "first")
    time.sleep(20)
    refused = lab.fill(30, "second", patience=25)
    lab.show()
    lab.say(lab.ebb("plan").stdout)
    size = lab.get("clusters")["db"]["spec"]["members"]
    warned = any(row["reason"] == "AutoscaleFailed" for row in lab.json("events"))
    lab.figure = f"the spec has {size} members, {refused} writes were refused for 25 s, AutoscaleFailed: {warned}"
    lab.expect(size > 3 and not refused, "it grows")
