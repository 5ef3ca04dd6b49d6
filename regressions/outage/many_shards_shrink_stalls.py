#!/usr/bin/env python3
# Expected to fail
"""15 members with 16,384 shards shrink to 6, with 190 MiB of data and 5,000 requests a second.

Nothing is at fault, so it must end within a minute. It takes longer, and on a busy machine sound members are marked down
and it may not end. With `--control` there are 256 shards.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15, shards=256 if "--control" in sys.argv else 16384)
    lab.ebb("bench", "db", "--data", "190MiB", "--value-size", "1KiB", "--duration", "1s")
    load = [EBB, "--home", lab.home, "bench", "db", "--duration", "5m", "--rate", "5000"]
    lab.children.append(subprocess.Popen(load, stdout=subprocess.DEVNULL))
    lab.scale(6)
    lab.converges(60, 6)
