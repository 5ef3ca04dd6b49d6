#!/usr/bin/env python3
"""One host can't reach one member, and both reach everything else. A plain client of that host's gateway must be able
to write every key within 15 s, as a client of any other gateway is, and each increment must count once.

With --control no packet is dropped.
"""

from links import *

with Lab() as lab:
    far = FarHost(lab)
    far.spoil_link("drop")
    began = time.monotonic()
    held = lab.until(far.increments_all, 15) and time.monotonic() - began < 15
    lab.figure = f"{'all' if held else 'not all'} keys are written after {time.monotonic() - began:.0f} s"
    lab.expect(held and all(far.increments_all() for _ in range(50)), "every key can be written while the link is cut")

    run("nft flush ruleset")
    lab.expect(not lab.until(lambda: not far.increments_all(), 5, 0), "no write fails as the gateway changes back")
    counts = Client(lab.url).insist([("GET", key) for key in far.keys], time.monotonic() + 10)
    extra = {key: int(count) - far.done[key] for key, count in zip(far.keys, counts)}
    lab.expect(all(0 <= extra[key] <= far.unsure[key] for key in far.keys), "each increment counted once")
