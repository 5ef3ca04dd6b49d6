#!/usr/bin/env python3
"""With 3 zones up, writes go on after a short stall. A cluster in 5 zones has a drainRate. A power cut takes two of the
three coordinators' disks, and one more member stays away. After `ebb recover` every shard must take writes within 20 s.

--control has no drainRate.
"""

from harness import *

with Lab() as lab:
    cap = {} if "--control" in sys.argv else {"drainRate": "64KiB"}
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=24, members=10, coordinators=3, shards=20, **cap)
    names, voters = list(lab.members()), lab.status()["coordinators"]
    away = next(name for name in names if name not in voters)
    lab.ebb("chaos", "down", *names)
    lab.ebb("chaos", "wipe", *voters[:2])
    lab.ebb("chaos", "drop-marks", *names)
    lab.ebb("chaos", "revive", *(name for name in names if name != away))
    time.sleep(8)
    lab.recover([away])
    client, began = Client(lab.url, 1), time.monotonic()
    writes = lab.until(lambda: all(client.call("SET", f"p{n}", 1) == "OK" for n in range(100)), 20)
    lab.figure = f"{'writes' if writes else 'no writes'} after {time.monotonic() - began:.0f} s"
    if not lab.expect(writes, "every shard takes writes"):
        lab.show()
