#!/usr/bin/env python3
"""A rollout grows `db` and then `second`. A person leaves `db` out, pauses the rollout while that is undone, leaves `second` out too,
and resumes the rollout.

docs/rollouts.md: a rollout's pause holds clusters "until you resume or cancel the rollout". So `db` must not stay paused.
With `--control` the rollout is resumed before `second` is left out.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=30, members=5, drainRate="400KiB")
    lab.create("second", members=5)
    lab.ebb("scale", "db", "second", "--members", 10, "--at-once", 1)
    time.sleep(6)
    steps = ["cancel db", "pause rollout-1", "cancel second", "resume rollout-1", "cancel rollout-1"]
    if "--control" in sys.argv:
        steps[2:4] = reversed(steps[2:4])
    for step in steps:
        lab.say(f"ebb {step}: {lab.ebb(*step.split()).stdout.splitlines()[:3]}")
    lab.expect(not lab.status()["paused"], "db is not paused")
    lab.converges(25, 10)
    lab.figure = f"paused: {lab.status()['paused']}"
