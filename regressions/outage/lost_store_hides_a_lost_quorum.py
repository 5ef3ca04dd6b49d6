#!/usr/bin/env python3
"""Seven coordinators become three while one is away. Then all crash, and the store and two coordinators' disks are lost.

Only `ebb recover` can end the wait, so `status` must name it, and the runbook says to use it only then.
With --control the store is kept.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=7, coordinators=7, coordinatorZones=5, mib=1)
    lab.ebb("chaos", "down", "db-7")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=7, coordinators=3))
    assert lab.until(lambda: len(lab.status()["coordinators"]) == 3, 30), "the seats move"
    time.sleep(2)
    emptied = lab.status()["coordinators"][1:]
    lab.ebb("chaos", "kill", "all")
    lab.ebb("chaos", "wipe", *emptied)
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up")
    lab.ebb("chaos", "heal")
    time.sleep(12)
    is_named = lab.until(lambda: "ebb recover" in lab.complaints(), 18, 1)
    lab.show()
    lab.expect(is_named, "status names `ebb recover` within 30 s")
    lab.figure = f"status {'names' if is_named else 'never names'} the command that is needed"
    lab.recovery(switched_off=True)
    lab.converges(40)
