#!/usr/bin/env python3
"""A rollout changes `db` and is then to create `second`. It is paused while `db` soaks.

docs/rollouts.md: `ebb pause rollout-1` holds everything. So `second` must not be created before a resume.
With `--control` `second` exists already, and the rollout is to grow it.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=5)
    if control:
        lab.create("second", members=5)
    specs = lab.spec(members=6) + "\n---\n" + lab.spec("second", members=6)
    lab.ebb("apply", "-f", "-", "--at-once", 1, "--soak", "5s", stdin=specs)
    stages = lambda: {it["name"]: it["stage"] for it in lab.get("rollouts")["rollout-1"]["clusters"]}
    lab.expect(lab.until(lambda: stages()["db"] == "soaking", 30), "`db` soaks")
    lab.ebb("pause", "rollout-1")
    time.sleep(12)
    lab.say("ebb get rollouts\n" + lab.ebb("get", "rollouts").stdout)
    lab.expect(stages()["second"] == "waiting", f"`second` still waits (it is {stages()['second']})")
    lab.figure = f"the paused rollout is {lab.get('rollouts')['rollout-1']['state']}"
