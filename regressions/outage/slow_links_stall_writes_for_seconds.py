#!/usr/bin/env python3
# Expected to fail
"""Three zones have three members each. One member of zone b and one of zone c have their packets held for 900 ms.

Each has two sound members of its zone to stand in, so no write may stall for the 5 s after which even a hung disk is given up.
With `--control` only one is slow.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=1, shards=16, members=9, coordinators=3)
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 30, {}
    seats, members = lab.status()["coordinators"], lab.members()
    zones = {name: it["zone"] for name, it in members.items() if name not in seats and it["zone"] != "a"}
    pairs = [(b, c) for b in zones for c in zones if zones[b] < zones[c]]
    slow = max(pairs, key=lambda pair: len(lab.shards_of(pair[0]) & lab.shards_of(pair[1])))
    lab.ebb("chaos", "slow", *slow[: 1 if "--control" in sys.argv else 2], "--link", "900ms")
    time.sleep(20)
    lab.ebb("chaos", "heal")
    time.sleep(2)
    stall = max(writer.stall for writer in lab.writers)
    lab.expect(stall < 5, "no write stalls for 5 s")
    lab.figure = f"the longest stall was {stall:.1f} s"
