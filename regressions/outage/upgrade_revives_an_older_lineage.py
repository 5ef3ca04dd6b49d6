#!/usr/bin/env python3
"""The earlier release (EBB_OLD) recovers a cluster's coordinators twice, the last time from no log and while a former coordinator
is down. That member returns, and the cluster is converged and serves. Then it is upgraded.

It must come up as it was. With `--control` it is only restarted, on the earlier release.
"""

import harness
from harness import *

control, new = "--control" in sys.argv, harness.EBB
harness.EBB = os.environ["EBB_OLD"]
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10)

    def lose_logs(members):
        lab.ebb("chaos", "down", *members)
        for member in members:
            shutil.rmtree(lab.get("volumes")[member]["path"] + "/coordinator", ignore_errors=True)
        lab.ebb("chaos", "revive", *members)
        time.sleep(2)
        lab.say(lab.recover().stdout.splitlines()[-2])

    for _ in range(2):
        lose_logs(lab.status()["coordinators"][:4])
        lab.converges(20)
    five = lab.status()["coordinators"]
    lab.create(members=10, coordinators=3)
    former = min(set(five) - set(lab.status()["coordinators"]))
    time.sleep(3)
    lab.ebb("chaos", "down", former)
    lose_logs([member for member in lab.get("volumes") if member != former])
    lab.ebb("chaos", "revive", former)
    lab.converges(20)
    time.sleep(5)
    assert lab.converges(5)
    lab.ebb("down")
    harness.EBB = harness.EBB if control else new
    lab.ebb("up", *([] if control else ["--convert"]))
    time.sleep(5)
    is_up = lab.converges(20)
    lab.figure = "it is up" if is_up else "it is down until `ebb recover`"
    if not is_up:
        lab.recover()
        lab.converges(20)
