#!/usr/bin/env python3
"""A member whose links take several times as long as others' is sidelined (docs/health.md, Slow members).

One of four members, in four zones, loses 0.2% of its packets, which costs a third of the writes. It must be sidelined
within 30 s. With --control it loses 1.5%.
"""

from harness import *

with Lab() as lab:
    signal.alarm(200)
    lab.start("--hosts", "a=1,b=1,c=1,d=1", mib=1, members=4, coordinators=3, shards=64)
    before = lab.acked()
    time.sleep(4)
    usual = (lab.acked() - before) / 4
    lab.ebb("chaos", "slow", "db-1", "--loss", 1.5 if "--control" in sys.argv else 0.2)
    began, before = time.monotonic(), lab.acked()
    held = lab.until(lambda: "sidelined" in lab.ebb("status", "db").stdout, 100, 1)
    waited = time.monotonic() - began
    lab.figure = f"{'sidelined' if held else 'still not sidelined'} after {waited:.0f} s, writes {usual:.0f} to {(lab.acked() - before) / waited:.0f} a second"
    lab.expect(held and waited < 30, "the lossy member is sidelined within 30 s")
    lab.ebb("chaos", "heal")
