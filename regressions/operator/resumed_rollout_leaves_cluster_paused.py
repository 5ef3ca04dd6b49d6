#!/usr/bin/env python3
"""A rollout shrinks `db` and then `second`. It is paused while `db` soaks, and resumed after the soak has run out.

docs/rollouts.md: `ebb pause rollout-1` holds everything, and `ebb resume rollout-1` goes on. So after the resume no
cluster may be paused, and a member of `db` that then dies must be replaced after `replaceAfter` (5 s here).
With `--control` the rollout is resumed before the soak has run out.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10, replaceAfter="5s")
    lab.create("second", members=10)
    lab.ebb("scale", "db", "second", "--members", 8, "--at-once", 1, "--soak", "6s")
    stages = lambda: {it["name"]: it["stage"] for it in lab.get("rollouts")["rollout-1"]["clusters"]}
    lab.expect(lab.until(lambda: stages()["db"] == "soaking", 30), "`db` soaks")
    lab.say("ebb pause rollout-1\n" + lab.ebb("pause", "rollout-1").stdout)
    time.sleep(1 if control else 10)
    lab.say("ebb resume rollout-1\n" + lab.ebb("resume", "rollout-1").stdout)
    lab.say(f"wait --all exits {lab.ebb('wait', '--all', '--timeout', '40s', check=False).returncode}")
    paused = [name for name in ("db", "second") if lab.json("status", name)["state"] == "paused"]
    lab.expect(not paused, f"no cluster is left paused {paused or ''}".strip())
    victim = next(name for name, it in lab.members().items() if not it["coordinator"])
    lab.ebb("chaos", "down", victim)
    lab.expect(lab.until(lambda: victim in lab.stages(), 30, 0.5), f"{victim}, which is dead, is replaced within 30 s")
    lab.figure = f"left paused: {paused}"
