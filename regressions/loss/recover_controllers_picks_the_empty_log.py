#!/usr/bin/env python3
"""One home has three controllers. The power fails, and the first controller's log is lost. The other two logs are whole, but that
is too few to elect a leader, so the admin runs `ebb up --recover-controllers`.

It must go on from a log that is left, so the ledger must be whole. With `--control` the third controller's log is lost instead.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", "--controllers", 3, mib=1, members=10)
    lab.scale(7)
    lab.converges(20, 7)
    before = len(lab.json("ledger", "db"))
    time.sleep(1)
    lab.ebb("down")
    controllers = [lab.home / "orchestrator", *sorted(lab.home.glob("controllers/*/orchestrator"))]
    for marks in [link.resolve() for folder in controllers for link in folder.iterdir() if link.is_symlink()]:
        shutil.rmtree(marks)
    shutil.rmtree(controllers[2 if control else 0] / "raft")
    lab.ebb("up", "--recover-controllers")
    lab.converges(30, 7)
    after = len(lab.json("ledger", "db"))
    lab.expect(after == before, f"the ledger keeps its {before} records ({after} are left)")
    lab.figure = f"{after} of {before} ledger records are left"
