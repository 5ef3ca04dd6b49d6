#!/usr/bin/env python3
# Expected to fail
"""`ebb cancel rollout-1` ends a rollout, and its clusters then stay on the retired hosts (docs/rollouts.md). The runbook's cures work
meanwhile: `--drain-rate`, `ebb replace` and `ebb forget`.

Two clusters leave zone d with `--zones ...,d=0 --retire auto --at-once 1`. A host in another zone dies for good. Each of those commands must
be accepted. With --control there is no `--retire`.
"""

from harness import *

SPEC = {"members": 8, "coordinators": 3, "drainRate": "64KiB"}

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2", mib=24, **SPEC)
    lab.create("second", **SPEC)
    retire = [] if "--control" in sys.argv else ["--retire", "auto"]
    lab.say(lab.ebb("scale", "--all", "--zones", "a=2,b=2,c=2,d=0", *retire, "--at-once", 1, "--soak", "5m").stdout)
    assert lab.until(lambda: any(member["stage"] for member in lab.members().values()), 20)

    refused = []

    def ask(*words):
        done = lab.ebb(*words, check=False)
        lab.say(f"ebb {' '.join(words)} exits {done.returncode}: {done.stderr.strip()}")
        refused.extend([" ".join(words)] * bool(done.returncode))

    ask("cancel", "rollout-1", "--dry-run")
    ask("scale", "--all", "--drain-rate", "32KiB")
    ask("replace", "second", "second-4")
    lab.ebb("chaos", "down", "a-2")
    ask("forget", "a-2")
    ask("cancel", "rollout-1")
    ask("cancel", "--all")
    state = lab.get("rollouts")["rollout-1"]["state"]
    lab.expect(not refused and state == "cancelled", "the runbook's commands are accepted, and the rollout ends")
    lab.figure = f"the rollout is {state}; refused: {refused}"
