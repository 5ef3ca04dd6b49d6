#!/usr/bin/env python3
"""A firewall rejects what one host sends to one member. A plain client of that host's gateway must be able to write
every key within 15 s, as it can when the packets are dropped.

With --control no packet is rejected.
"""

from links import *

with Lab() as lab:
    far = FarHost(lab)
    far.spoil_link("reject with tcp reset")
    began = time.monotonic()
    held = lab.until(far.increments_all, 15) and time.monotonic() - began < 15
    lab.expect(held, "every key can be written")
    lab.figure = f"{'all' if held else 'not all'} keys are written after {time.monotonic() - began:.0f} s"
