#!/usr/bin/env python3
"""A backup goes on through an upgrade from the release before, its rollback, and a second upgrade that is finalized.

Each release verifies and restores what the other wrote. EBB_PREVIOUS names the release before. With --control nothing is pruned.
"""

import harness
from restores import *

with Lab() as lab:
    signal.alarm(280)
    place, new = f"file://{lab.root}/backups", EBB
    harness.EBB = os.environ["EBB_PREVIOUS"]
    backup = {"to": place, "every": "5s", "keep": "1h" if "--control" in sys.argv else "10s"}
    lab.start("--hosts", "a=2,b=2,c=2", mib=4, members=6, coordinators=3, backup=backup)
    historians = [Historian(lab.url, f"h{number}") for number in range(2)]

    def check(name):
        time.sleep(15)
        now = time.time()
        assert lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 20), lab.show()
        lab.expect(len(lab.json("backup", "verify", place)["spans"]) == 1, f"{name}: there is one sound span")
        lab.expect(not [it for it in lab.status()["warnings"] if "backup" in it], f"{name}: nothing warns")
        check_restore(lab, lab.home, name, place, historians, 3, now)

    check("before")
    for name, words in [("upgraded", ["--to", new]), ("undone", ["--rollback"]), ("again", ["--to", new])]:
        lab.ebb("upgrade", *words)
        lab.ebb("wait", "--all", "--timeout", "90s")
        check(name)
    harness.EBB = new
    lab.ebb("upgrade", "--finalize")
    check("finalized")
    lab.expect("BackupGap" not in lab.ebb("events", "db").stdout, "there was no gap")
    for historian in historians:
        historian.stop.set()
