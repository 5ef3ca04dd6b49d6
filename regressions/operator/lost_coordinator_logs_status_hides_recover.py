#!/usr/bin/env python3
"""Two of three zones come back on empty disks, with no reboot. They held two of the three coordinators.

Ebb must go on by itself, or else `status` must say that it waits for `ebb recover`. With `--restore` the disks come back as old
copies instead. With `--control` only one zone is hit.
"""

from harness import *

zones = ["a"] if "--control" in sys.argv else ["a", "b"]
with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.ebb("chaos", "snapshot", *zones)
    lab.ebb("delete", "pods", "--all")
    lab.converges(20)
    lab.ebb("chaos", "down", *zones)
    lab.ebb("chaos", "restore" if "--restore" in sys.argv else "wipe", *zones)
    lab.ebb("chaos", "revive", *zones)
    time.sleep(3)
    held = lab.until(lambda: lab.status()["converged"] or "ebb recover" in lab.complaints(), 40, 1)
    lab.show()
    lab.expect(held, "within 40 s the cluster is back, or `status` names `ebb recover`")
    lab.figure = f"{lab.status()['state']}: {[(it['cause'], it['help']) for it in lab.status()['blockers']]}"
    lab.recover()
    lab.converges(30)
