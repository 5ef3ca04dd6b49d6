#!/usr/bin/env python3
"""A trial of a copy writes nothing to its original's place, though the release before starts it, after an upgrade that isn't finalized.

EBB_PREVIOUS names the release before. With --control this release starts it.
"""

import harness
from harness import *

with Lab() as lab:
    head, copy = lab.root / "backups/head", lab.root / "copy"
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": f"file://{head.parent}"})
    lab.ebb("upgrade", "--to", EBB)
    lab.ebb("wait", "--all", "--timeout", "60s")
    lab.ebb("backup", "create", "db")
    lab.ebb("down")
    before = head.read_bytes()
    subprocess.run(["cp", "-a", lab.home, copy], check=True)
    lab.homes.append(copy)
    if "--control" in sys.argv:
        harness.EBB = EBB
    lab.ebb("up", "--from-copy", home=copy)
    time.sleep(30)
    lab.expect(head.read_bytes() == before, "the place is as the original left it")
    lab.expect("--take-over" in lab.ebb("status", "db", home=copy).stdout, "the trial says how to go on")
