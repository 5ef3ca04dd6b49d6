#!/usr/bin/env python3
"""docs/capacity.md: "Ebb refuses a shrink unless the cluster could then lose its worst zone, and rebuild within 90%."

10 members on 400 MiB disks are asked to go to 5, which would hold the data only while every zone is up. The request also
retires the hosts that it empties, and must still be refused. With --control it retires none.
"""

from harness import *

own_mounts()
with Lab() as lab:
    for zone in "abcde":
        for number in (1, 2):
            lab.disk(f"{zone}-{number}", 400)
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=320, members=10, shards=128)
    assert lab.until(lambda: sum(it["bytes"] or 0 for it in lab.members().values()) >= 3 * 320 * MIB, 30)
    retire = [] if "--control" in sys.argv else ["--retire", "a-2,b-2,c-2,d-2,e-2"]
    # The hosts report their disks a little after the members do.
    shrink = lambda *flags: lab.ebb("scale", "db", "--members", 5, "--dry-run", *flags, check=False)
    assert lab.until(lambda: "no headroom" in shrink().stderr, 30), shrink().stderr
    done = shrink(*retire)
    lab.expect(done.returncode == 3 and "no headroom" in done.stderr, f"it is refused: {done.stderr.strip()}")
    lab.figure = f"`ebb scale` exited {done.returncode}"
