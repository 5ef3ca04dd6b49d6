#!/usr/bin/env python3
"""The power fails. One of three coordinators comes back on an empty disk, and a member that is no coordinator can never start again.

The runbook says that `status` then names `ebb recover`. Nothing else can end the wait.
With --control that member starts.
"""

from backups import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=5, coordinators=3, mib=1)
    seated = lab.status()["coordinators"]
    broken = max(set(lab.members()) - set(seated))
    volume = pathlib.Path(lab.get("volumes")[broken]["path"])
    lab.ebb("chaos", "kill", "all")
    drop_marks(lab.home)
    lab.ebb("chaos", "wipe", seated[-1])
    if "--control" not in sys.argv:
        for file in volume.glob("data/identity*"):
            file.write_bytes(bytes(file.stat().st_size))
    lab.ebb("up")
    time.sleep(15)  # Until it has failed to start a few times, the member counts as running.
    is_named = lab.until(lambda: "ebb recover" in lab.complaints(), 25, 1)
    lab.show()
    lab.expect(is_named, "status names `ebb recover` within 40 s")
    lab.figure = f"status {'names' if is_named else 'never names'} the command that is needed"
    lab.recovery(give_up=[broken], switched_off=True)
    lab.ebb("replace", "db", broken)
    lab.converges(60)
