#!/usr/bin/env python3
"""The store is lost while every host is away. New hosts join first, and a script applies the cluster's spec again.

The cluster must keep its name, its pause and its clients once the old hosts are back. With `--control` nobody applies the spec.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.ebb("pause", "db")
    lab.ebb("chaos", "down", *"abc")
    lab.ebb("chaos", "kill", "orchestrator")
    (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up")
    for zone in "abc":
        lab.agent(f"new-{zone}", f"new-{zone}", zone)
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("up")
    if "--control" not in sys.argv:
        done = lab.ebb("apply", "-f", "-", stdin=lab.spec(members=3, coordinators=3), check=False)
        lab.expect(done.returncode == 3, f"the spec is refused: {done.stderr}")
        lab.figure = f"the command exited {done.returncode}"
    lab.ebb("chaos", "heal")
    is_back = lambda: "db" in lab.get("clusters") and lab.status()["paused"]
    lab.expect(lab.until(is_back, 15), "the cluster is back, and paused")
    lab.ebb("resume", "db")
    lab.converges(30, 3)
