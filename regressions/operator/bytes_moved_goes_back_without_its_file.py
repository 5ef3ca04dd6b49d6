#!/usr/bin/env python3
"""`bytesMoved` must not go back while the database is down, though the orchestrator has lost its last reading.

That was once in a file which was never synced, and which other controllers lacked. The script deletes any such file, and --control
doesn't.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=7, shards=64, drainRate="64KiB")
    lab.ebb("bench", "db", "--data", "8MiB", "--value-size", "16KiB", "--rate", "10", "--duration", "1s")
    lab.ebb("scale", "db", "--members", "5")
    moved = lambda: (lab.status()["drain"] or {}).get("bytesMoved", 0)
    assert lab.until(moved, 30, 0.1), "no copy ended"
    lab.ebb("chaos", "down", *"abcde")
    before = moved()
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "progress").unlink(missing_ok=True)
    lab.ebb("up")
    after = moved()
    lab.figure = f"bytesMoved went from {before} to {after}"
    lab.expect(after >= before, "the count stands")
