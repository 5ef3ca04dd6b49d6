#!/usr/bin/env python3
"""A drain must not starve the repair of shards that are short of copies.

A staying member dies early in a slow shrink. Its shards must have 3 copies again while the drain still has work left.

--control has no shrink, and the same cap.
"""
# Expected to fail: the bug is open.

from harness import *

with Lab() as lab:
    lab.start(mib=120, drainRate="192KiB")
    control = "--control" in sys.argv
    leavers = [] if control else lab.scale(9)
    time.sleep(4)
    status = lab.status()
    dead = next(it["name"] for it in status["members"] if it["name"] not in leavers + status["coordinators"])
    lab.ebb("chaos", "down", dead)
    began = time.monotonic()
    lab.expect(lab.until(lambda: not lab.short_without({dead}), 90, 0.5), "every shard has 3 copies again")
    took, left = time.monotonic() - began, lab.status()["drain"]["bytesLeft"]
    lab.expect(control or left > status["drain"]["bytesLeft"] / 5, "the repairs didn't wait for the drain's end")
    lab.ebb("chaos", "heal")
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.converges(30)
    lab.figure = (
        f"repaired in {took:.0f} s, with {left // MIB} of {status['drain']['bytesLeft'] // MIB} MiB left to drain"
    )
