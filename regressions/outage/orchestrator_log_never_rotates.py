#!/usr/bin/env python3
"""The orchestrator's log is rotated at 4 MiB while it runs, like every other.

Every event is a line of that log. To make a long life's worth of them quickly, `ebb maintenance` is given a long list of names
300 times. 15 s later, and after an `ebb up` such as the systemd unit runs, the log must be under 5 MiB.
`--control` makes a tenth as many.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for _ in range(30 if "--control" in sys.argv else 300):
        lab.ebb("maintenance", *["a-1"] * 6000, "--for", "0s")
    time.sleep(15)
    lab.ebb("up")
    size = (lab.home / "orchestrator" / "orchestrator.log").stat().st_size / MIB
    lab.expect(size < 5, "orchestrator.log is under 5 MiB")
    lab.figure = f"orchestrator.log has {size:.1f} MiB"
