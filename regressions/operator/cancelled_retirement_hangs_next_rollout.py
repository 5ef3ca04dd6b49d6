#!/usr/bin/env python3
"""A rollout of `retire c-1` is cancelled before it comes to `db`. Later, another rollout is to resize `db` and one more.

That rollout has nothing to do with c-1. It must end, or else halt and name the cause, as it does for a cluster that
is blocked. With `--control` the retirement is undone with `retire --undo` before the second rollout.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    lab.create("a-first", members=10)
    lab.ebb("retire", "c-1", "--at-once", 1, "--soak", "10m")
    rollout = lambda name: lab.get("rollouts")[name]
    lab.until(lambda: rollout("rollout-1")["clusters"][0]["stage"] == "soaking", 30)
    lab.ebb("cancel", "rollout-1")
    if "--control" in sys.argv:
        lab.ebb("retire", "c-1", "--undo")
    done = lab.ebb("scale", "db", "a-first", "--members", 12, "--at-once", 1, check=False)
    has_ended = done.returncode == 3 or lab.until(lambda: rollout("rollout-2")["state"] != "running", 75, 0.5)
    lab.show()
    lab.say("ebb get rollouts\n" + lab.ebb("get", "rollouts").stdout)
    lab.expect(has_ended, "the second rollout ends or halts within 75 s")
    lab.figure = f"sizes: { {name: it['spec']['members'] for name, it in lab.get('clusters').items()} }"
