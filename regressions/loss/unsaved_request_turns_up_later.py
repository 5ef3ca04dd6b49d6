#!/usr/bin/env python3
"""A pause reaches one keeper of three, and exits 1. That keeper goes away, and the store goes back to a copy from before. The orchestrator reads
the other two, and `status` says that the cluster isn't paused. Then the first keeper returns.

Nobody has asked for anything since, so the cluster must stay as it was shown. With --control nobody asks for the pause.
"""

# Expected to fail: a request that was never saved wins over the older record, whenever its keeper returns.
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    store = lab.home / "orchestrator" / "store.redb"
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    lab.ebb("chaos", "down", "b-1", "c-1")
    if "--control" not in sys.argv:
        assert "not saved" in lab.ebb("pause", "db", check=False).stderr
    time.sleep(2)
    lab.ebb("chaos", "down", "a-1")
    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("chaos", "revive", "b-1", "c-1")
    lab.ebb("up", check=False)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 2, 30)
    time.sleep(10)
    assert not lab.status()["paused"]
    lab.ebb("chaos", "heal")
    assert lab.until(lambda: all(it["ready"] for it in lab.get("hosts").values()), 30)
    time.sleep(3)
    lab.expect(not (is_paused := lab.status()["paused"]), "the pause doesn't turn up")
    lab.figure = f"the cluster is paused: {is_paused}"
