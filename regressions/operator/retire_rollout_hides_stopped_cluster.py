#!/usr/bin/env python3
"""Three hosts in three zones are retired by a rollout, while a stopped cluster has volumes on them.

After `ebb retire` and `ebb wait --all` no volume may be left on the hosts, or else one of the two must name the
stopped cluster: switching them off would take all 3 copies of some of its shards.
With `--control` the hosts are retired without `--at-once`, which warns.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=10)
    lab.create("archive", members=10)
    lab.ebb("delete", "cluster", "archive")
    hosts = ["a-1", "b-1", "c-1"]
    retired = lab.ebb("retire", *hosts, *([] if control else ["--at-once", 1]))
    waited = lab.ebb("wait", "--all", "--timeout", "40s", check=False)
    said = retired.stdout + retired.stderr + waited.stdout + waited.stderr
    lab.say(said)
    left = [name for name, it in lab.get("volumes").items() if it["host"] in hosts]
    lab.expect(not left or "archive" in said, f"the volumes that are left ({left}) are mentioned")
    lab.figure = f"`wait` exits {waited.returncode} with {len(left)} volumes on the retired hosts"
