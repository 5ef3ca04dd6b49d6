#!/usr/bin/env python3
"""Requests become much slower as a new config spreads, so it stops with `the new config goes no further`. Then the orchestrator's
store is lost.

The config must stay held until a person applies the old one or runs `ebb resume`. With `--control` the orchestrator only restarts.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=10)
    time.sleep(3)
    has_it = lambda: sum((it["config"] or {}).get("cacheSize") == "8MiB" for it in lab.members().values())
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, config={"cacheSize": "8MiB"}))
    lab.until(has_it, 10, 0.02)
    # Stands for the harm that the config does.
    lab.ebb("chaos", "slow", "a", "b", "c", "d", "e", "--disk", "120ms")
    if not lab.until(lambda: "goes no further" in lab.complaints(), 20):
        raise RuntimeError("the config was never held")
    time.sleep(4)
    before = has_it()
    lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(0.5)
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(2)
    lab.until(lambda: has_it() == 10, 30, 0.5)
    after = has_it()
    lab.show()
    lab.expect(after == before < 10, f"the config stays on {before} members (it is on {after})")
    lab.figure = f"the held config went from {before} to {after} of 10 members"
    lab.ebb("chaos", "heal")
