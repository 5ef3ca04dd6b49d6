#!/usr/bin/env python3
"""A waiting `scale` is skipped only if a person's own `scale` gives a size too (docs/rollouts.md).

Three clusters were created in three zones, and the fleet has since gained a host in a fourth. They shrink with `--retire auto --at-once 1`,
and a person slows the drains with `ebb scale --all --drain-rate`. All must shrink, and the hosts be freed. With --control the rate isn't changed.
"""

from harness import *

SPEC = {"members": 6, "coordinators": 3, "drainRate": "2MiB"}

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=8, **SPEC)
    lab.create("second", **SPEC)
    lab.create("third", **SPEC)
    lab.ebb("up", "--hosts", "d=1")
    freed = lab.json("scale", "--all", "--members", 3, "--retire", "auto", "--at-once", 1)["freedHosts"]
    assert lab.until(lambda: any(member["stage"] for member in lab.members().values()), 20)
    if "--control" not in sys.argv:
        slowed = lab.ebb("scale", "--all", "--drain-rate", "1MiB")
        lab.say(f"ebb scale --all --drain-rate 1MiB\n{slowed.stdout}{slowed.stderr}")
    waited = lab.ebb("wait", "rollout-1", "--timeout", "40s", check=False)
    lab.say(f"ebb wait exits {waited.returncode}\n{waited.stderr[-700:]}{lab.ebb('get', 'rollouts').stdout}")
    sizes = {name: cluster["spec"]["members"] for name, cluster in lab.get("clusters").items()}
    lab.expect(set(sizes.values()) == {3}, "every cluster shrinks")
    lab.expect(
        not lab.ebb("wait", "--hosts", *freed, "--timeout", "10s", check=False).returncode, "the hosts are freed"
    )
    lab.figure = f"the rollout is {lab.get('rollouts')['rollout-1']['state']}, and the sizes are {sizes}"
