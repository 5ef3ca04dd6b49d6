#!/usr/bin/env python3
"""Under `autoscale`, "a file that still has the `members` that you last applied leaves the size alone" (docs/planning.md), and "a
change of labels or annotations doesn't disturb a rollout" (docs/rollouts.md).

`db` was applied with 3 members, and has grown to 9. A rollout of the fleet's files sets only `maxP99`. While `db` waits for its
turn, somebody gives it a label: they print its present spec, add the label, and apply that. `db` must keep its 9 members.

--control leaves the label out.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=4,b=4,c=4")
    spec = {"members": 3, "coordinators": 3, "shards": 8, "autoscale": {"min": 3, "max": 12}}
    for name in ("canary", "db"):
        lab.create(name, **spec)
    lab.scale(9)
    lab.ebb("wait", "db", "--timeout", "40s")

    files = "\n---\n".join(lab.spec(name, maxP99="50ms", **spec) for name in ("canary", "db"))
    lab.say(lab.ebb("apply", "-f", "-", "--at-once", 1, "--soak", "5s", stdin=files).stdout)
    if "--control" not in sys.argv:
        present = json.loads(lab.spec(**spec | {"members": 9}))
        present["metadata"]["labels"] = {"team": "payments"}
        lab.say(lab.ebb("apply", "-f", "-", stdin=json.dumps(present)).stdout)
    lab.say(lab.ebb("wait", "rollout-1", "--timeout", "60s").stdout)
    volumes = sum(it.startswith("db") for it in lab.get("volumes"))
    lab.figure = f"db has {volumes} volumes"
    lab.expect(volumes == 9, "db keeps the size that it had, which neither request would have changed")
