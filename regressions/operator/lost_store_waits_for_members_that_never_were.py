#!/usr/bin/env python3
"""After a lost store a change waits for members without a volume, but "applying a spec ends that wait" (docs/adoption.md).

A cluster grows while the one host of zone b is down, so a new member is admitted and never gets a folder. The store is lost, the
host returns, and the spec is applied. Every host has joined, so the cluster must converge. `--control` keeps the store.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, replaceAfter="24h")
    lab.stop_unnoticed("b-1")
    lab.scale(10)
    time.sleep(3)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up")
    lab.ebb("chaos", "heal")
    time.sleep(6)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, replaceAfter="24h"))
    lab.converges(45, 10)
    lab.figure = f"{len(lab.get('volumes'))} of 10 volumes; waiting on {lab.status()['waitingOn']}"
