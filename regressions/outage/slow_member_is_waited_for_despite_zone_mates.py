#!/usr/bin/env python3
"""Three zones have three members each. One member's packets are held for 900 ms. Two sound members of its zone could stand in.

No write may stall for 5 s or more. With `--control` there is a fourth zone.
"""

from harness import *

with Lab() as lab:
    zones = "abcd" if "--control" in sys.argv else "abc"
    lab.start("--hosts", ",".join(f"{it}=3" for it in zones), mib=1, shards=16, members=3 * len(zones), coordinators=3)
    # Enough that every shard has a write waiting.
    lab.writers += [Writer(lab.url, f"x{number}") for number in range(14)]
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 30, {}
    seats = lab.status()["coordinators"]
    slow = next(
        name for name, it in lab.members().items() if it["zone"] == "c" and name not in seats and lab.shards_of(name)
    )
    lab.ebb("chaos", "slow", slow, "--link", "900ms")
    time.sleep(30)
    lab.ebb("chaos", "heal")
    time.sleep(2)
    stall = max(writer.stall for writer in lab.writers)
    lab.expect(stall < 5, "no write stalls for 5 s")
    lab.figure = f"the longest stall was {stall:.1f} s"
