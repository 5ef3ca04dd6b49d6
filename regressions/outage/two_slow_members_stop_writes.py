#!/usr/bin/env python3
"""Three zones have three members each. One member of zone b and one of zone c have their packets held for 900 ms.

Each has two sound members of its zone to stand in (docs/health.md), so no write may stall for 20 s. With `--control` only one is slow.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=1, shards=16, members=9, coordinators=3)
    lab.writers += [Writer(lab.url, f"x{number}") for number in range(8)]
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 30, {}
    seats, members = lab.status()["coordinators"], lab.members()
    zones = {name: it["zone"] for name, it in members.items() if name not in seats and it["zone"] != "a"}
    pairs = [(b, c) for b in zones for c in zones if zones[b] < zones[c]]
    slow = max(pairs, key=lambda pair: len(lab.shards_of(pair[0]) & lab.shards_of(pair[1])))
    lab.ebb("chaos", "slow", *slow[: 1 if "--control" in sys.argv else 2], "--link", "900ms")
    time.sleep(40)
    lab.show()
    shards, writable = lab.json("shards", "db"), lab.status()["shards"]["writable"]
    lab.say(f"slow: {slow}; {[(it['primary'], [one['member'] for one in it['replicas']]) for it in shards]}")
    lab.ebb("chaos", "heal")
    time.sleep(2)
    stall = max(writer.stall for writer in lab.writers)
    lab.expect(stall < 20, "no write stalls for 20 s")
    lab.figure = f"the longest stall was {stall:.1f} s, and after 40 s {writable} of 16 shards took writes"
