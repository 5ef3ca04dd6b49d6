#!/usr/bin/env python3
# Expected to fail
"""Five members shrink to four on slow disks, under overwrites that keep them merging. The removal must end.

Each merge gives a replica new tables, which take longer to read back than a proof lasts.

With --control nothing is overwritten.
"""

from capped import *

own_mounts()
with Lab() as lab:
    signal.alarm(240)
    disks = CappedDisks(lab, "abcde", 1000)
    lab.create(members=5, coordinators=3, shards=12)
    lab.load(1)
    mix = "get=1" if "--control" in sys.argv else "set=1"
    load = f"bench db --data 400MiB --value-size 8KiB --skew 0 --rate 1200 --mix {mix} --duration 5m"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, *load.split()], **quiet))
    assert lab.until(lambda: sum(it["bytes"] for it in lab.members().values()) > 1190 * MIB, 60, 1), "no data came"
    disks.cap_reads("bps", 15_000_000)
    began, first = time.monotonic(), disks.bytes_read()
    lab.scale(4)
    lab.converges(100, members=4)
    lab.figure = f"it ran for {time.monotonic() - began:.0f} s, and read {(disks.bytes_read() - first) // MIB} MiB"
