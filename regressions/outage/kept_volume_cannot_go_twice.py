#!/usr/bin/env python3
"""`ebb recover` gives up a member. It returns and is replaced, so its volume goes to `volumes/set-aside`. Then the orchestrator's store
goes back to a copy that still has that member.

The cluster must converge again. With `--control` the orchestrator restarts on its own store.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    store, voters = lab.home / "orchestrator" / "store.redb", set(lab.status()["coordinators"])
    shard = next(s for s in lab.json("shards", "db") if not voters & {r["member"] for r in s["replicas"]})
    away, *lost = [r["member"] for r in shard["replicas"]]
    host = lab.get("volumes")[away]["host"]
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    lab.ebb("chaos", "down", away, *lost)
    lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "revive", *lost)
    time.sleep(6)
    lab.ebb("recover", "db", "--accept-data-loss", "db", "--give-up", away)
    lab.ebb("chaos", "heal")
    lab.ebb("replace", "db", away)
    assert lab.converges(20, 9)
    lab.ebb("chaos", "kill", "orchestrator")
    if not control:
        shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("up")
    time.sleep(3)
    lab.converges(30, 9)
    lines = [line for log in (lab.home / "hosts" / host).glob("*log") for line in log.read_text().splitlines()]
    lab.figure = f"it is {lab.status()['state']}; the agent's last word: {lines[-1:]}"
