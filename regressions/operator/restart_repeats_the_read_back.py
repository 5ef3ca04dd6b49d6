#!/usr/bin/env python3
"""Five members shrink to three on slow disks, and every pod is deleted when the proof has read back 70% of the data.
A copy goes on where it was after a restart, and so should this: in all, it may read 1.3 times the survivors' tables.

With --control no pod is deleted.
"""

# Expected to fail: the proof reads the data about 1.8 times.
from capped import *

RATE = 15_000_000

own_mounts()
with Lab() as lab:
    disks = CappedDisks(lab, "abcde", 1200)
    lab.create(members=5, coordinators=3)
    lab.load(400)
    time.sleep(5)
    disks.cap_reads("bps", RATE)
    began, first = time.monotonic(), disks.bytes_read()
    lab.scale(3)
    held = 3 * 400 * MIB
    lab.until(lambda: disks.bytes_read() - first > 0.7 * held, 40)
    lab.show()
    if "--control" not in sys.argv:
        old = {pod["pid"] for pod in disks.pods().values()}
        lab.ebb("delete", "pods", "--all")
        lab.until(lambda: len({pod["pid"] for pod in disks.pods().values()} - old) == len(old), 10, 0.01)
        disks.cap_reads("bps", RATE)
    lab.converges(70, members=3)
    ratio = (disks.bytes_read() - first) / held
    lab.expect(ratio < 1.3, "the proof reads the data about once")
    lab.figure = f"the shrink took {time.monotonic() - began:.0f} s, and read {ratio:.2f} times the data"
