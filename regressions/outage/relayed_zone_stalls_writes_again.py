#!/usr/bin/env python3
"""Once its shards have gone on without a zone that is cut off, writes must not stall again (docs/health.md).

Ten members in five zones. One zone is cut from three others, and still reaches the fourth. With --control it is cut from all four.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, shards=32)
    home = lab.members()[lab.status()["coordinatorHealth"]["leader"]]["zone"]
    far, *near = (zone for zone in "abcde" if zone != home)
    near = [home, *near[: 3 if "--control" in sys.argv else 2]]
    members_in = lambda zones: [name for name, member in lab.members().items() if member["zone"] in zones]
    lab.ebb("chaos", "partition", *members_in([far]), "--from", ",".join(members_in(near)))
    cut, waits = time.monotonic(), []
    time.sleep(20)
    while (began := time.monotonic()) < cut + 80:
        Client(lab.url, 10).insist([("SET", f"key:{n}", 1) for n in range(200)], began + 20)
        waits.append((time.monotonic() - began, began - cut))
        time.sleep(0.2)
    lab.show()
    lab.figure = "the longest write to all shards took {:.1f} s, {:.0f} s into the cut".format(*max(waits))
    lab.expect(max(waits)[0] < 1.5, "from 20 s into the cut, no write takes 1.5 s")
    lab.ebb("chaos", "heal")
