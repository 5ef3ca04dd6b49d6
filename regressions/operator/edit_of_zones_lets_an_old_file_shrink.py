#!/usr/bin/env python3
"""Under `autoscale`, "a file that still has the `members` that you last applied leaves the size alone, so you needn't keep it up
to date" (docs/planning.md). Without it, `apply` "refuses a file that would put back a value which a scale has replaced"
(docs/spec.md). Needs kubectl.

A file with 4 members is applied. `kubectl patch` moves a member to another zone, and the cluster later grows to 9. The same file is
applied again. The cluster must keep its 9 members, with `autoscale` or without.

--control leaves the patch out.
"""

from operators_tools import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=4,b=4,c=4")
    seen = []
    for name, more in [("auto", {"autoscale": {"min": 3, "max": 12}}), ("plain", {})]:
        spec = {"members": 4, "coordinators": 3, "shards": 8, **more}
        lab.create(name, **spec)
        if "--control" not in sys.argv:
            patch = json.dumps({"spec": {"zones": {"a": 1, "b": 1, "c": 2}}})
            assert kubectl(lab, "patch", "cluster", name, "--type=merge", "-p", patch).wait() == 0
            lab.ebb("wait", name, "--timeout", "40s")
        lab.ebb("scale", name, "--members", 9)
        lab.ebb("wait", name, "--timeout", "40s")
        done = lab.ebb("apply", "-f", "-", stdin=lab.spec(name, **spec), check=False)
        lab.say(f"exit {done.returncode}\n{done.stdout}{done.stderr}")
        lab.ebb("wait", name, "--timeout", "40s")
        volumes = sum(it.startswith(name) for it in lab.get("volumes"))
        seen.append(f"{name}: exit {done.returncode}, {volumes} volumes")
        lab.expect(volumes == 9, f"the unchanged file leaves {name} at 9 members")
    lab.figure = "; ".join(seen)
