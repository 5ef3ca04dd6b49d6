#!/usr/bin/env python3
"""A cluster is paused while no agent and no coordinator runs. The orchestrator's store then goes back to a copy from before.

The pause must take effect at once. It must then hold, unless the command exited 1 and said that it is not saved. With `--control`
the agents run, and the command must succeed.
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
    done = lab.ebb("pause", "db", check="--control" in sys.argv)
    lab.say(done.stderr)
    lab.expect(lab.status()["paused"], "the pause takes effect")
    is_unsaved = done.returncode == 1 and "not saved" in done.stderr
    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("chaos", "heal")
    lab.ebb("up")
    lab.until(lambda: lab.status()["state"] == "paused", 15)
    lab.figure = f"the command exited {done.returncode}, and the cluster is {(state := lab.status()['state'])}"
    lab.expect(state == "paused" or is_unsaved, "a pause that was acknowledged holds")
