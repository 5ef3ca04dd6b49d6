#!/usr/bin/env python3
"""A member whose links take several times as long as others' is sidelined (docs/health.md, Slow members).

Two of five members, in five zones, lose 3% of their packets. The others can do without both. With --control only one does.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, coordinators=3, shards=64)

    def rate():
        before = lab.acked()
        time.sleep(5)
        return (lab.acked() - before) / 5

    usual, lossy = rate(), ["db-1"] if "--control" in sys.argv else ["db-1", "db-4"]
    lab.ebb("chaos", "slow", *lossy, "--loss", "3")
    began = time.monotonic()
    held = lab.until(lambda: "sidelined" in lab.ebb("status", "db").stdout, 60, 0.5)
    waited = time.monotonic() - began
    time.sleep(10)
    lab.figure = f"waited {waited:.0f} s; writes went from {usual:.0f} to {rate():.0f} a second"
    lab.show()
    lab.expect(held, "a lossy member is sidelined within 60 s")
    lab.ebb("chaos", "heal")
