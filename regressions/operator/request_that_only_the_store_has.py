#!/usr/bin/env python3
# Expected to fail: the bug is open, and journal/bugs/unsaved-cancel-is-lost.md shows why it can't be closed.
"""A cluster is paused while no agent and no coordinator runs. The command succeeds, and warns that only the orchestrator has the
request. The orchestrator's store then goes back to a copy from before.

The pause must hold. With `--control` the agents run.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    store = lab.home / "orchestrator" / "store.redb"
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *lab.get("hosts"))
    lab.say(lab.ebb("pause", "db").stderr)
    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("chaos", "heal")
    lab.ebb("up")
    lab.until(lambda: lab.status()["state"] == "paused", 15)
    lab.figure = f"the cluster is {(state := lab.status()['state'])}"
    lab.expect(state == "paused", "the pause holds")
