#!/usr/bin/env python3
""" "Each leaver keeps the limits that it was given, whoever asks for something else". "If leavers have different windows, data is
copied only while all are open" (docs/planning.md).

One host is retired with a window that opens in six hours. A second is retired with `--window any`, and a third with a window
that is open now. The first host's member must keep its data and its volume.

--control gives the second host no flag.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", members=3, coordinators=3, shards=16, mib=8)
    hours = lambda first, last: "-".join(f"{(time.gmtime().tm_hour + it) % 24:02}:00" for it in (first, last))
    volumes, before = lab.get("volumes"), lab.shards_of("db-3")
    second = [] if "--control" in sys.argv else ["--window", "any"]
    for name, flags in [("db-3", ["--window", hours(6, 7)]), ("db-1", second), ("db-2", ["--window", hours(-1, 2)])]:
        lab.say(lab.ebb("retire", volumes[name]["host"], *flags).stdout)
        lab.until(lambda name=name: "excluded" in lab.stages()[name], 8)
        time.sleep(2)
        lab.say(f"db-3 has {len(lab.shards_of('db-3'))} shards; {lab.complaints()}")
    is_gone = lab.until(lambda: not os.path.exists(volumes["db-3"]["path"]), 20)
    moved = before - lab.shards_of("db-3")
    lab.figure = f"{len(moved)} of db-3's {len(before)} shards moved six hours before its window, and its volume {'went' if is_gone else 'stays'}"
    lab.expect(not moved, "the first leaver waits for its window")
