#!/usr/bin/env python3
"""A rollout is to shrink `first` and then `db`. While `db` waits for its turn, a person grows it. The rollout is
then cancelled.

docs/rollouts.md: "If you change a waiting cluster yourself, your request stands." So `ebb cancel rollout-1` must
undo only what the rollout did: `db` must keep the size that the person asked for, and lose no volume.
With `--control` the rollout is not cancelled.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=30, members=7, drainRate="200KiB")
    lab.create("first", members=7)
    lab.ebb("scale", "first", "db", "--members", 5, "--at-once", 1, "--soak", "10m")
    stages = lambda: {it["name"]: it["stage"] for it in lab.get("rollouts")["rollout-1"]["clusters"]}
    lab.expect(lab.until(lambda: stages() == {"first": "soaking", "db": "waiting"}, 30), "`db` waits for its turn")
    lab.scale(10)
    lab.until(lambda: sum(it["up"] for it in lab.members().values()) == 10, 20)
    if not control:
        lab.say("ebb cancel rollout-1\n" + lab.ebb("cancel", "rollout-1").stdout)
    time.sleep(8)
    members = lab.get("clusters")["db"]["spec"]["members"]
    gone = [member for member, it in lab.stages().items() if "destroyed" in it]
    lab.expect(members == 10, f"the person's request for 10 members stands (the spec has {members})")
    lab.expect(not gone, f"no volume of `db` is destroyed {gone or ''}".strip())
    lab.figure = f"{members} members in the spec, {len(gone)} volumes destroyed"
