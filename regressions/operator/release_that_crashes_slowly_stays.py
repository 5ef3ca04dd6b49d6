#!/usr/bin/env python3
# Expected to fail
"""After an upgrade that isn't finalized, every member that runs the new program aborts once in 31 s, in all three zones.

The upgrade must be rolled back. With `--control` they abort once in 5 s.
"""

from harness import *
from rebuilds import rebuild

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    old, crashes = lab.get("pods")["db-1"]["version"], 0
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "30s")
    moved = lambda: [it["pid"] for it in lab.get("pods").values() if it["role"] == "member" and it["version"] != old]
    is_undone = lambda: "rolled back" in lab.ebb("status", "db", check=False).stdout
    for pause in [5 if "--control" in sys.argv else 31] * 3 + [8]:
        for pid in filter(None, moved()):
            os.kill(pid, signal.SIGABRT)
            crashes += 1
        if undone := lab.until(is_undone, pause, 0.5):
            break
    waited = lab.ebb("wait", "--all", "--timeout", "15s", check=False)
    lab.expect(undone, "the upgrade is rolled back")
    lab.figure = f"{crashes} crashes in 3 zones, and `ebb wait --all` exits {waited.returncode}"
