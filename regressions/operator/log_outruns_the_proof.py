#!/usr/bin/env python3
"""Eight members shrink to seven on slow disks, under heavy overwrites. The removal must end.

Every 2 s or so, each member's log has a new segment.

With --control nothing is overwritten.
"""

from capped import *

own_mounts()
with Lab() as lab:
    signal.alarm(240)
    disks = CappedDisks(lab, "abcdefgh", 800)
    lab.create(members=8, coordinators=3, shards=12)
    lab.load(1)
    mix = "get=1" if "--control" in sys.argv else "set=1"
    load = f"bench db --data 400MiB --value-size 8KiB --skew 0 --rate 1200 --mix {mix} --duration 5m"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, *load.split()], **quiet))
    assert lab.until(lambda: sum(it["bytes"] for it in lab.members().values()) > 1190 * MIB, 60, 1), "no data came"
    disks.cap_reads("bps", 15_000_000)
    began, first = time.monotonic(), disks.bytes_read()
    lab.scale(7)
    lab.converges(120, members=7)
    lab.figure = f"it ran for {time.monotonic() - began:.0f} s, and read {(disks.bytes_read() - first) // MIB} MiB"
