#!/usr/bin/env python3
"""Just as a leaver is recorded `verified`, the other member of its zone crashes. Syncs take 500 ms, to make that moment long enough.

A `drained` member holds no shard, and a `verified` one never comes back. With --lose-store the store is then lost and the
shrink is cancelled. With --control nothing crashes.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=1,c=1", mib=1, members=4, shards=8, coordinators=3)
    lab.ebb("chaos", "slow", "a", "b", "c", "--disk", "500ms")
    time.sleep(2)
    [leaver] = lab.scale(3)
    other = next(name for name, it in lab.members().items() if it["zone"] == "a" and name != leaver)
    lab.until(lambda: "verified" in lab.stages()[leaver], 60, 0.01)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", other)
    lab.ebb("chaos", "slow", "b", "c", leaver, "--disk", "0ms", check=False)
    time.sleep(25)
    lab.show()
    held = lab.shards_of(leaver)
    full = sum(r["full"] for s in lab.json("shards", "db") for r in s["replicas"] if r["member"] == leaver)
    lab.say(f"ledger: {dict(lab.stages())}")
    lab.expect(not held, f"{leaver}, once verified, holds no shard ({len(held)}, {full} of them full)")
    lab.figure = f"a verified leaver holds {len(held)} shards"
    if "--lose-store" in sys.argv:
        lab.ebb("chaos", "kill", "orchestrator")
        (lab.home / "orchestrator" / "store.redb").unlink()
        lab.ebb("up")
        time.sleep(6)
        lab.say(lab.ebb("cancel", "db").stdout)
    lab.ebb("chaos", "heal")
    lab.converges(40)
    lab.say(f"ledger: {dict(lab.stages())} {list(lab.members())}")
