#!/usr/bin/env python3
"""The orchestrator's log is rotated at 4 MiB while it runs, like every other.

Every event is a line of that log. To make a long life's worth of them quickly, `ebb maintenance` is given a long list of long names
60 times, which makes 9 MiB. 15 s later, and after an `ebb up` such as the systemd unit runs, the log must be under 5 MiB.
`--control` makes a tenth as many.
"""

from harness import *

# A command costs time for each name, however short that is.
ZONE = "a" * 48
NAMES = [f"{ZONE}-1"] * 3000

with Lab() as lab:
    lab.ebb("up", "--hosts", f"{ZONE}=1,b=1,c=1")
    for _ in range(6 if "--control" in sys.argv else 60):
        lab.ebb("maintenance", *NAMES, "--for", "0s")
    time.sleep(15)
    lab.ebb("up")
    size = (lab.home / "orchestrator" / "orchestrator.log").stat().st_size / MIB
    logs = (lab.home / "orchestrator").glob("orchestrator.log*")
    lab.expect(any(", ".join(NAMES) in log.read_text() for log in logs), "the events reached the log")
    lab.expect(size < 5, "orchestrator.log is under 5 MiB")
    lab.figure = f"orchestrator.log has {size:.1f} MiB"
