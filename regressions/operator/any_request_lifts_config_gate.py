#!/usr/bin/env python3
"""Requests become much slower as a new config spreads, so it stops with `the new config goes no further`.
A person then makes a request that has nothing to do with the config: `ebb scale db --drain-rate 50MiB`.

docs/spec.md and the runbook: the config stays held until the old one is applied or `ebb resume` accepts the new one.
So no further member may get it. With `--control` no request is made.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=10)
    time.sleep(3)
    has_it = lambda: sum((it["config"] or {}).get("cacheSize") == "8MiB" for it in lab.members().values())
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, config={"cacheSize": "8MiB"}))
    lab.until(has_it, 10, 0.02)
    # Stands for the harm that the config does.
    lab.ebb("chaos", "slow", "a", "b", "c", "d", "e", "--disk", "120ms")
    is_held = lambda: "goes no further" in lab.complaints()
    if not lab.until(is_held, 20):
        raise RuntimeError("the config was never held")
    time.sleep(4)
    before = has_it()
    lab.show()
    if not control:
        lab.say(lab.ebb("scale", "db", "--drain-rate", "50MiB").stdout.strip())
    lab.until(lambda: has_it() == 10, 25, 0.5)
    after = has_it()
    lab.show()
    lab.expect(after == before < 10, f"the config stays on {before} members (it is on {after})")
    lab.figure = f"the held config went from {before} to {after} of 10 members"
    lab.ebb("chaos", "heal")
