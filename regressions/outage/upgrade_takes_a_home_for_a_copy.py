#!/usr/bin/env python3
"""A home of an earlier release has no stamps. It must open whole, and a copy of it must be noticed from then on.

The build in EBB_OLD makes a cluster and is stopped, and the machine reboots. With `--control` this build makes the cluster too.
"""

import harness
from backups import *

with Lab() as lab:
    harness.EBB = EBB if "--control" in sys.argv else os.environ["EBB_OLD"]
    lab.start("--hosts", "a=1,b=1,c=1", mib=2, members=3, coordinators=3)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.ebb("down")
    harness.EBB = EBB
    for flags in ["--convert"], []:
        drop_marks(lab.root)
        lab.ebb("up", *flags)
        lab.converges(30)
        lab.ebb("down")
    logs = "".join(log.read_text() for log in lab.home.glob("hosts/*/pods/*/log"))
    lab.expect("a new id" not in logs and "is a copy" not in logs, "nothing is taken for a copy")
    subprocess.run(["sh", "-ec", "cp -a home backup; rm -r home; mv backup home"], cwd=lab.root, check=True)
    up_from_copy(lab)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.figure = f"{logs.count('a new id')} members took a new disk id at the upgrade"
