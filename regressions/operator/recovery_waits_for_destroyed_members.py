#!/usr/bin/env python3
"""A cluster shrinks from 9 members to 6. Two of its three coordinators then lose their disks, and the third comes back on a
copy from before the shrink. The operator's pod is deleted too, as it would be in such an outage. `ebb recover` is run.

The ledger says that the three leavers were destroyed, so the cluster must converge without waiting for their volumes.
With `--control` the operator keeps running.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=1, members=9, coordinators=3, shards=8, replaceAfter="1h")
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.writers.clear()
    old, *wiped = seats = lab.status()["coordinators"]
    lab.ebb("chaos", "snapshot", old)
    unseated = {it["zone"]: it["host"] for name, it in lab.members().items() if name not in seats}
    leavers = lab.scale(6, "--retire", ",".join(unseated.values()))
    lab.converges(30, 6)
    assert lab.status()["coordinators"] == seats
    lab.ebb("chaos", "down", *seats)
    lab.ebb("chaos", "wipe", *wiped)
    lab.ebb("chaos", "restore", old)
    lab.ebb("chaos", "heal")
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "ebb-operator")
    time.sleep(3)
    lab.say(lab.recover().stdout.splitlines()[-1])
    held = lab.converges(45, 6)
    lab.figure = "it converged" if held else f"it waits on {lab.status()['waitingOn']}, though {leavers} were destroyed"
