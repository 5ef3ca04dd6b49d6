#!/usr/bin/env python3
"""`apply` "refuses a file that would put back a value which a scale has replaced" (docs/spec.md), and under `autoscale` an old file
leaves the size alone (docs/planning.md). A cancel takes a request back.

A file with 3 members is applied, and the cluster later grows to 9. Somebody applies a file with 6 by mistake, under a hold, and
cancels that. The first file, which is still the one in version control, is applied again. The cluster must keep its 9 members.

--control makes the mistake with `ebb scale`.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=4,b=4,c=4")
    seen = []
    for name, more in [("auto", {"autoscale": {"min": 3, "max": 12}}), ("plain", {})]:
        spec = {"coordinators": 3, "shards": 8, **more}
        lab.create(name, members=3, **spec)
        lab.ebb("scale", name, "--members", 9)
        lab.ebb("wait", name, "--timeout", "40s")
        if "--control" in sys.argv:
            lab.ebb("scale", name, "--members", 6, "--hold", "1h")
        else:
            lab.ebb("apply", "-f", "-", "--hold", "1h", stdin=lab.spec(name, members=6, **spec))
        lab.ebb("cancel", name)
        lab.ebb("wait", name, "--timeout", "40s")
        assert lab.get("clusters")[name]["spec"]["members"] == 9
        done = lab.ebb("apply", "-f", "-", stdin=lab.spec(name, members=3, **spec), check=False)
        lab.say(f"exit {done.returncode}\n{done.stdout}{done.stderr}")
        lab.ebb("wait", name, "--timeout", "40s")
        volumes = sum(it.startswith(name) for it in lab.get("volumes"))
        seen.append(f"{name}: exit {done.returncode}, {volumes} volumes")
        lab.expect(volumes == 9, f"the unchanged file leaves {name} at 9 members")
    lab.figure = "; ".join(seen)
