#!/usr/bin/env python3
"""A cluster is created in an upgrade that isn't finalized, and the power fails twice while it has one coordinator.

It must come up unaided, and keep its writes through a rollback. EBB_PREVIOUS is the program of 0.5.0.
With --control the processes are only killed.
"""

import harness
from harness import *

NEW = EBB

with Lab() as lab:
    harness.EBB = shutil.copy(os.environ["EBB_PREVIOUS"], lab.root / "ebb")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=2")
    lab.ebb("upgrade", "--to", NEW)
    lab.ebb("wait", "--all", "--timeout", "90s")
    harness.EBB = NEW
    lab.stop_unnoticed("e-1")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, coordinators=5, replaceAfter="10s"))
    for _ in range(2):
        assert lab.until(lambda: sum(it["up"] is True for it in lab.members().values()) == 4, 60)
        assert len(lab.status()["coordinators"]) == 1
        live = [name for name, member in lab.members().items() if member["host"] != "e-1"]
        lab.ebb("chaos", "down", *live)
        if "--control" not in sys.argv:
            lab.ebb("chaos", "drop-marks", *live)
        assert lab.until(lambda: not any(it["up"] for it in lab.members().values()), 30)
        lab.ebb("chaos", "revive", *live)
    lab.converges(90)
    foundings = lab.ebb("events", "db").stdout.count("have started again")
    lab.expect((foundings == 0) == ("--control" in sys.argv), f"it was founded again {foundings} times")
    lab.load(4)
    lab.ebb("forget", "e-1")
    lab.ebb("upgrade", "--rollback")
    harness.EBB = lab.root / "ebb"
    lab.ebb("wait", "--all", "--timeout", "90s")
    versions = {name: pod["version"].split("+")[0] for name, pod in lab.get("pods").items() if pod["host"] != "e-1"}
    lab.expect(set(versions.values()) == {"0.5.0"}, f"every pod runs 0.5.0: {versions}")
    lab.expect(lab.fill(1, "after") == 0, "it takes writes")
    lab.read_back()
