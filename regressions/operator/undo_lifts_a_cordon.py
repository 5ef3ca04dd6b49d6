#!/usr/bin/env python3
"""`kubectl cordon` "keeps new members off a node", until `kubectl uncordon` (docs/kubectl.md). An undo "takes back the hosts that
the change retired" (docs/planning.md), and the cordon is older than that change. Needs kubectl.

A node is cordoned. A shrink then retires it, and is undone. The node must get no new member. With --control the shrink retires nothing.
"""

from operators_tools import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", members=6, coordinators=3, shards=16, mib=2)
    assert kubectl(lab, "cordon", "a-2").wait() == 0
    before = set(lab.get("volumes"))
    lab.scale(3, *([] if "--control" in sys.argv else ["--retire", "a-2"]))
    lab.converges(30, 3)
    done = lab.ebb("undo", "db")
    lab.say(done.stdout + done.stderr)
    lab.converges(30, 6)
    new = [name for name, row in lab.get("volumes").items() if row["host"] == "a-2" and name not in before]
    lab.figure = f"cordoned: {lab.get('hosts')['a-2']['cordoned']}, new members there: {new}"
    lab.expect(not new, "the cordoned node gets no new member")
