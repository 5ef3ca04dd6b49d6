#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""`bytesMoved` must not go back in mid-shrink, though the orchestrator's store is lost. With `--control` it only restarts."""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=7, shards=64, drainRate="64KiB")
    lab.ebb("bench", "db", "--data", "8MiB", "--value-size", "16KiB", "--rate", "10", "--duration", "1s")
    lab.ebb("scale", "db", "--members", "5")
    moved = lambda: (lab.status()["drain"] or {}).get("bytesMoved", 0)
    assert lab.until(lambda: moved() > MIB, 30), "too few copies ended"
    lab.ebb("pause", "db")
    before = moved()
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up")
    assert lab.until(lambda: lab.ebb("status", "db", check=False).returncode == 0, 20)
    lab.expect(lab.until(lambda: moved() >= before, 10), "the count stands")
    lab.figure = f"bytesMoved went from {before} to {moved()}"
