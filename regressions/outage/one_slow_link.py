#!/usr/bin/env python3
"""One host's packets to one member are lost three times in ten, and every other link is sound. After 30 s, a plain
client of that host's gateway must be about as quick as before.

With --control no packet is lost.
"""

from links import *


def rounds_in(seconds):
    end, rounds = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        rounds += far.increments_all()
    return rounds


with Lab() as lab:
    far = FarHost(lab)
    before = rounds_in(5)
    far.spoil_link("numgen random mod 10 < 3 drop")
    rounds_in(30)
    after = rounds_in(5)
    lab.expect(after * 4 > before, "the client has at least a quarter of its speed")
    lab.figure = f"{before} rounds in 5 s before, and {after} after"
