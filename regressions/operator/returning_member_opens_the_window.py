#!/usr/bin/env python3
"""With `--window`, "data is copied only in those hours" (docs/planning.md). "What never waits" has the other leavers drain too only
beside a disk that failed or is damaged, or an `ebb replace`.

A shrink waits for a window that opens in six hours. Another member is down for longer than `replaceAfter`, and comes back while it is
being replaced. The shrink's leaver must keep its data.

--control leaves that member down.
"""

from harness import *

with Lab() as lab:
    zones = {"a": 2, "b": 1, "c": 1}
    lab.start(
        "--hosts",
        "a=2,b=2,c=2",
        members=4,
        zones=zones,
        coordinators=3,
        shards=32,
        drainRate="1MiB",
        replaceAfter="5s",
        mib=48,
    )
    window = "-".join(f"{(time.gmtime().tm_hour + it) % 24:02}:00" for it in (6, 7))
    [leaver] = lab.scale(3, "--zones", "a=1,b=1,c=1", "--window", window)
    assert lab.until(lambda: "excluded" in lab.stages()[leaver], 20)
    before = lab.shards_of(leaver)
    other = next(name for name, it in lab.members().items() if it["zone"] == "b")
    lab.ebb("chaos", "down", other)
    assert lab.until(lambda: "marked" in lab.stages()[other], 40)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "revive", other)
    time.sleep(30)
    lab.show()
    moved = before - lab.shards_of(leaver)
    lab.figure = f"{len(moved)} of {leaver}'s {len(before)} shards moved six hours before its window"
    lab.expect(not moved, "the leaver's data stays until its window opens")
