#!/usr/bin/env python3
"""After an `ebb scale`, a file changes drainRate, and that change is cancelled. No scale has touched the key, so the file must
apply again. Until a file with the new size is applied, one with the old size is refused, whatever is cancelled meanwhile.
With --control there is no `cancel`.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=1,c=1")
    lab.create(members=4, coordinators=3, drainRate="4MiB")
    lab.scale(3)
    lab.converges(40, 3)
    apply = lambda size: lab.ebb("apply", "-f", "-", stdin=lab.spec(members=size, coordinators=3), check=False)
    lab.ebb("pause", "db")
    lab.ebb("chaos", "freeze", "operator")
    if "--control" not in sys.argv:
        lab.scale(3, "--drain-rate", "8MiB")
        lab.expect(lab.json("cancel", "db")["clusters"], "another scale is cancelled")
    lab.expect(apply(4).returncode == 3, "a file with the old size is refused")
    lab.expect(apply(3).returncode == 0, "the file is accepted")
    if "--control" not in sys.argv:
        lab.expect(lab.json("cancel", "db")["clusters"], "its change is cancelled")
    again = apply(3)
    lab.expect(again.returncode == 0, "it is accepted again")
    lab.figure = f"the second apply exited {again.returncode} {again.stderr.strip()}"
    lab.ebb("chaos", "heal")
