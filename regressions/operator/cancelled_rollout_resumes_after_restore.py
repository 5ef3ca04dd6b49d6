#!/usr/bin/env python3
"""A rollout that shrinks two clusters is cancelled while the second still waits its turn. The orchestrator's store is then put
back from a backup made before the cancel, and the orchestrator crashes once, a second after its start.

The cancel is the latest request, and hosts have saved it, so the second cluster must keep its 10 members. With `--control`
the orchestrator doesn't crash.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=10)
    lab.create("canary", members=10)
    store = lab.home / "orchestrator" / "store.redb"
    lab.ebb("scale", "canary", "db", "--members", 5, "--at-once", 1, "--soak", "15s")
    lab.ebb("wait", "canary", "--timeout", "20s", check=False)
    lab.until(lambda: len(lab.get("volumes")) == 15, 20)
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    lab.say(lab.ebb("cancel", "rollout-1").stdout.strip())
    lab.expect(lab.get("clusters")["db"]["spec"]["members"] == 10, "the cancel leaves db with 10 members")
    time.sleep(2)

    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("up")
    if not control:
        time.sleep(1)
        lab.ebb("chaos", "kill", "orchestrator")
        lab.ebb("up")
    lab.until(lambda: len(lab.members()) < 10, 30, 0.5)
    lab.say(
        "ebb get rollouts\n" + lab.ebb("get", "rollouts").stdout + "\n".join(lab.ebb("events").stdout.splitlines()[-5:])
    )
    members = len(lab.members())
    lab.expect(members == 10, f"db keeps its 10 members ({members} are left)")
    lab.figure = f"db has {members} members after its shrink was cancelled"
