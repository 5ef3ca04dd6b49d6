#!/usr/bin/env python3
"""An installation starts from whatever an earlier release has stored (docs/upgrades.md).

On 0.6.0 (EBB_0_6_0), a cancelled rollout stores `autoscale` bounds that cross, which kills its orchestrator. This
release is started on that store. It must keep running, say what to mend, and take the spec that mends it.

--control leaves bounds that don't cross.
"""

import harness
from harness import *

NEW, least = EBB, 7 if "--control" in sys.argv else 8
WORDS = "autoscale.max is 7, which is under its min of 8"

with Lab() as lab:
    harness.EBB = shutil.copy(os.environ["EBB_0_6_0"], lab.root / "ebb")
    common = {"coordinators": 3, "shards": 16, "drainRate": "256KiB"}
    lab.start("--hosts", "a=3,b=3,c=3", members=6, autoscale={"min": 6, "max": 7}, mib=16, **common)
    lab.ebb("apply", "-f", "-", "--at-once", "1", stdin=lab.spec(members=9, autoscale={"min": 6, "max": 12}, **common))
    assert lab.until(lambda: len(lab.get("volumes")) == 9, 20), "the rollout never began"
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=9, autoscale={"min": least, "max": 12}, **common))
    lab.ebb("cancel", "rollout-1")
    if least == 8:
        assert lab.until(lambda: lab.ebb("get", "clusters", check=False).returncode, 60, 0.5), "0.6.0 didn't die"
    lab.ebb("down")

    harness.EBB = NEW
    lab.ebb("up")
    assert lab.get("clusters")["db"]["spec"]["autoscale"] == {"min": least, "max": 7}
    if least == 8:
        lab.expect(WORDS in lab.ebb("status", "db").stdout, "`ebb status` says what to mend")
        lab.expect(lab.until(lambda: WORDS in lab.ebb("events").stdout, 40, 0.5), "so does a warning")
        lab.expect(lab.until(lambda: WORDS in lab.ebb("plan").stdout, 20, 0.5), "so does `ebb plan`")
    common["drainRate"] = "auto"
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=6, autoscale={"min": 8, "max": 12}, **common))
    lab.expect(lab.until(lambda: lab.get("clusters")["db"]["spec"]["members"] == 8, 30), "it grows to its new min")
    lab.converges(60, 8)
    lab.read_back()
