#!/usr/bin/env python3
"""Data grows during a slow drain from 10 members to 5, until 5 can't hold it. The 10 are then under two thirds full.

The shrink is admitted with 75 MiB, and 50 MiB more arrive at once. When the drain has come to a stop, clients add
another 10 MiB.

The drain must wait, and say so, while the survivors still have room. No write may be refused.
"""

from disks import *

with Lab() as lab:
    lab.start(mib=75, members=10, volumeSize="64MiB")
    time.sleep(3)
    leavers = lab.scale(5, "--drain-rate", "1MiB")
    seen = put(lab.url, "growth", 50 * 128)
    fullness = lambda: {name: round(100 * one["bytes"] / (64 * MIB)) for name, one in lab.members().items()}
    moved, since, began = None, time.monotonic(), time.monotonic()
    while time.monotonic() - since < 10 and time.monotonic() - began < 65:
        if (now := lab.status()["drain"]["bytesMoved"]) != moved:
            moved, since = now, time.monotonic()
        time.sleep(0.5)
    lab.show()
    stopped = fullness()
    lab.say(f"percent full: {stopped}; leavers: {leavers}")
    told = lab.complaints()
    lab.expect("space" in told or "room" in told, "status says that the drain lacks room")
    for lot in range(10):
        seen += put(lab.url, f"later{lot}", 128)
        time.sleep(1)
    lab.say(f"percent full: {fullness()}")
    lab.expect(set(seen) == {"OK"} and "OOM" not in lab.errors(), f"no write is refused: {dict(seen)}")
    lab.figure = (
        f"the drain stopped with the fullest member at {max(stopped.values())}% and the emptiest at "
        f"{min(stopped.values())}%, and {seen['OOM']} bulk writes were refused with OOM"
    )
