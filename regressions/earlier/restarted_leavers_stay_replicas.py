#!/usr/bin/env python3
"""The leavers' pods restart in mid-drain, and are back at once with their volumes intact.

They must count as full replicas again, as they do after `delete pods --all`. Then two zones lose their disks, to
see whether the promise about that still holds.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=48)
    leavers = lab.scale(9, "--drain-rate", "64KiB")
    lab.until(lambda: all("excluded" in lab.stages()[member] for member in leavers), 10)
    time.sleep(1)
    lab.expect(not lab.short_without([]), "before, every shard has 3 full copies")
    lab.ebb("delete", "pods", *leavers)
    time.sleep(20)
    lab.show()
    lab.expect(all(member["up"] for member in lab.members().values()), "all 15 members are up")
    full = [[r["zone"] for r in shard["replicas"] if r["full"]] for shard in lab.json("shards", "db")]
    copies = collections.Counter(map(len, full))
    lab.expect(set(copies) == {3}, f"20 s later every shard has 3 full copies again; shards by copies: {dict(copies)}")
    lab.say(f"stages: { ({member: lab.stages()[member][-1] for member in leavers}) }")

    lost = [zone for zone, _ in collections.Counter(zones[0] for zones in full if len(zones) == 1).most_common(2)]
    for fault in ("down", "wipe", "revive"):
        lab.ebb("chaos", fault, *(lost or "ab"))
    time.sleep(5)
    lab.say(f"zones {lost or list('ab')} lost their disks")
    lab.show()
    lab.scale(9, "--drain-rate", "auto")
    lab.converges(60, 9)
    lab.figure = f"20 s after the restart, {copies[1]} shards on 1 full copy and {copies[2]} on 2, of {len(full)}"
