#!/usr/bin/env python3
# Expected to fail
"""`ebb cancel rollout-1` ends the rollout, and undoes the running changes (docs/rollouts.md).

`ebb rebalance --all --at-once 1` moves members to new hosts. A person slows the drain with `--drain-rate`, as the runbook says, and then
cancels the rollout. The leavers must stay, and the new hosts be left empty. With --control the rate isn't changed.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=16, members=6, coordinators=3, drainRate="1MiB")
    before = set(lab.get("volumes"))
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.ebb("rebalance", "--all", "--at-once", 1)
    assert lab.until(lambda: any(member["stage"] == "excluded" for member in lab.members().values()), 20)
    if "--control" not in sys.argv:
        lab.ebb("scale", "db", "--drain-rate", "512KiB")
    stages = {name: member["stage"] for name, member in lab.members().items() if member["stage"]}
    cancel = lab.ebb("cancel", "rollout-1", check=False)
    lab.say(f"with the leavers at {stages}, the cancel exits {cancel.returncode}\n{cancel.stdout}{cancel.stderr}")
    lab.converges(80)
    gone = sorted(before - set(lab.get("volumes")))
    lab.expect(cancel.returncode or not gone, "no leaver of the cancelled rebalance is destroyed")
    lab.figure = f"the cancel exited {cancel.returncode}, and then {len(gone)} of {len(stages)} leavers were destroyed"
