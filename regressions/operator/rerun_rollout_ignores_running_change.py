#!/usr/bin/env python3
"""A rollout shrinks two clusters, one at a time. The store is lost while the first drains, and the rollout's command is run again,
as docs/rollouts.md says.

The second cluster must not start while the first still changes. With `--control` the orchestrator only restarts.
"""

from harness import *

with Lab() as lab:
    spec = {"members": 6, "coordinators": 3, "shards": 12, "drainRate": "20KiB"}
    lab.start("--hosts", "a=2,b=2,c=2", mib=8, **spec)
    lab.create("next", **spec)
    command = ["scale", "db", "next", "--members", 3, "--at-once", 1, "--soak", "5m"]
    lab.ebb(*command)
    lab.until(lambda: lab.status()["drain"]["bytesMoved"], 20)
    lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(0.5)
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(8)
    done = lab.ebb(*command, check=False)
    lab.say(f"run again: exit {done.returncode}\n{done.stdout}{done.stderr}")
    size = lambda: lab.get("clusters")["next"]["spec"]["members"]
    lab.until(lambda: size() == 3, 8)
    first = lab.status()
    assert not first["converged"], "the first cluster finished too early to tell"
    lab.say(lab.ebb("get", "rollouts").stdout)
    lab.expect(size() == 6, "the second cluster waits while the first drains")
    lab.figure = (
        f"db is {first['state']} with {first['drain']['bytesLeft']} bytes left, and next's spec has {size()} members"
    )
