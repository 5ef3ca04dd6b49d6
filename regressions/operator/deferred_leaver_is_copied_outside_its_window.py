#!/usr/bin/env python3
"""With `--window`, "data is copied only in those hours", and outside it leavers' "data stays". "A leaver whose window shares no
hour with those of earlier ones is excluded and drained after them" (docs/planning.md).

A slow shrink runs in a window that is open. Another member's host is then retired, with a window that opens in six hours.
None of that member's shards may be copied to its replacement before then.

--control gives that host a window that is closed too, but shares an hour with the first.
"""

from harness import *

with Lab() as lab:
    lab.start(
        "--hosts",
        "a=2,b=2,c=2",
        members=4,
        zones={"a": 2, "b": 1, "c": 1},
        coordinators=3,
        shards=32,
        drainRate="1MiB",
        mib=64,
    )
    hours = lambda first, last: "-".join(f"{(time.gmtime().tm_hour + it) % 24:02}:00" for it in (first, last))
    [first] = lab.scale(3, "--zones", "a=1,b=1,c=1", "--window", hours(-1, 7 if "--control" in sys.argv else 2))
    assert lab.until(lambda: "excluded" in lab.stages()[first], 20)
    name, member = next(it for it in lab.members().items() if it[1]["zone"] == "b")
    before = lab.shards_of(name)
    lab.say(lab.ebb("retire", member["host"], "--window", hours(6, 7)).stdout)
    lab.until(lambda: not os.path.exists(lab.get("volumes").get(first, {}).get("path", "/none")), 50, 1)
    time.sleep(3)
    lab.show()
    moved = before - lab.shards_of(name)
    lab.figure = f"{len(moved)} of {name}'s {len(before)} shards moved six hours before its window"
    lab.expect(not moved, "the leaver's data stays until its window opens")
