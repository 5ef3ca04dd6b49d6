#!/usr/bin/env python3
"""A rollout grows three clusters, two at a time. A person leaves `db` out, pauses the rollout, leaves the waiting cluster out, pauses `db`
by name, and resumes the rollout.

docs/rollouts.md: a pause by name "stays until you resume that cluster", so `db` must lose no volume.
With `--control` `db` is paused by name before the waiting cluster is left out.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=30, members=5, drainRate="400KiB")
    for name in ["second", "third"]:
        lab.create(name, members=5)
    lab.ebb("scale", "db", "second", "third", "--members", 10, "--at-once", 2, "--soak", "10m")
    time.sleep(6)
    steps = ["cancel db", "pause rollout-1", "cancel third", "pause db", "resume rollout-1"]
    if "--control" in sys.argv:
        steps[2:4] = reversed(steps[2:4])
    for step in steps:
        lab.say(f"ebb {step}: {lab.ebb(*step.split()).stdout.splitlines()[:3]}")
    gone = lambda: [member for member, it in lab.stages().items() if "destroyed" in it]
    lab.until(gone, 12)
    lab.expect(lab.status()["paused"] and not gone(), f"db stays paused, and loses no volume {gone()}")
    lab.figure = f"{len(gone())} volumes destroyed"
