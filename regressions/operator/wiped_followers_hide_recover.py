#!/usr/bin/env python3
"""Two of three zones come back at once on empty disks. The coordinators' leader is in the third, and leads for a second more.

Only `ebb recover` can go on, so `status` must name it (docs/guarantees.md: "Ebb waits for a person and says why"), and it must work.
With `--control` the zones come back after 4 s, when the leader has stepped down.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    leader = lab.status()["coordinatorHealth"]["leader"]
    others = [name for name in lab.members() if name != leader]
    if "--control" in sys.argv:
        lab.ebb("chaos", "down", *others)
        time.sleep(4)
    lab.ebb("chaos", "wipe", *others)
    lab.ebb("chaos", "revive", *others)
    time.sleep(3)
    held = lab.until(lambda: lab.status()["converged"] or "ebb recover" in lab.complaints(), 40, 1)
    lab.show()
    lab.expect(held, "within 40 s the cluster is back, or `status` names `ebb recover`")
    lab.figure = f"{lab.status()['state']}: {[(it['cause'], it['help']) for it in lab.status()['blockers']]}"
    for flags in ["--dry-run"], ["--accept-data-loss", "db"]:
        done = lab.recovery(*flags, check=False)
        lab.expect(done.returncode == 0, f"ebb recover {flags[0]}: exit {done.returncode} {done.stderr.strip()}")
    lab.converges(30)
