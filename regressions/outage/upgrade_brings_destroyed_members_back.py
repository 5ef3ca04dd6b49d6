#!/usr/bin/env python3
"""A cluster is resized from 20 members to 5 in several steps under 0.4.0 (EBB_0_4_0), and converges. It is then converted.

Its coordinators replay the old steps, and no destroyed member may be awaited. With `LOST=1` the store is lost and rebuilt before the
conversion. With `--control` the cluster has 5 members from the start.
"""

import harness
from harness import *

IS_CONTROL, IS_LOST = "--control" in sys.argv, bool(os.environ.get("LOST"))

with Lab() as lab:
    harness.EBB = os.environ["EBB_0_4_0"]
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=2, members=5 if IS_CONTROL else 20, coordinators=3, shards=16)
    for members in [] if IS_CONTROL else [19, 18, 5, 12, 5, 12, 5, 6, 5]:
        lab.scale(members)
        lab.converges(30, members)
        time.sleep(1)
    if IS_LOST:
        lab.ebb("chaos", "kill", "orchestrator")
        (lab.home / "orchestrator" / "store.redb").unlink()
        lab.ebb("up")
        lab.converges(30)
    time.sleep(3)

    seen = len(lab.json("events", "db"))
    lab.ebb("down")
    harness.EBB = EBB
    lab.ebb("up", "--convert")
    code = lab.ebb("wait", "--all", "--timeout", "60s", check=False).returncode
    lab.show()
    awaited = [it["message"] for it in lab.json("events", "db")[seen:] if "to report their volumes" in it["message"]]
    lab.expect(not awaited, f"no destroyed member is awaited {awaited[:1] or ''}".strip())
    lab.expect(code == 0, "the cluster converges")
    lab.figure = f"destroyed members were awaited: {bool(awaited)}, wait exited {code}"
