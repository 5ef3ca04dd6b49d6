#!/usr/bin/env python3
"""A cluster shrinks from 60 members to 6, which is enough for the ledger's first page to be archived. Two of its three coordinators
then lose their disks, and the third comes back on a copy from before the shrink. The operator's pod is deleted too.

The ledger says that the leavers were destroyed, so `ebb recover` must not ask for them, nor the cluster wait for their volumes.
With `--control` it shrinks from 30 members, and nothing is archived.
"""

from harness import *

with Lab() as lab:
    size = 30 if "--control" in sys.argv else 60
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=size, coordinators=3, shards=8, replaceAfter="1h")
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.writers.clear()
    old, *wiped = seats = lab.status()["coordinators"]
    lab.ebb("chaos", "snapshot", old)
    leavers = lab.scale(6)
    lab.converges(30, 6)
    assert lab.status()["coordinators"] == seats
    lab.ebb("chaos", "down", *seats)
    lab.ebb("chaos", "wipe", *wiped)
    lab.ebb("chaos", "restore", old)
    lab.ebb("chaos", "heal")
    lab.ebb("delete", "pods", "ebb-operator")
    time.sleep(3)
    done = lab.recovery(check=False)
    if not lab.expect(done.returncode == 0, f"`ebb recover` asks for no destroyed member {done.stderr}".strip()):
        lab.recover(leavers)
    held = lab.converges(45, 6)
    lab.figure = "it converged" if held else f"it waits on {lab.status()['waitingOn']}"
