#!/usr/bin/env python3
"""`drain.bytesMoved` "counts from the start of the operation" (docs/cli.md), so it must not fall while one operation runs.

Everything is killed in mid-shrink, and the members come back two seconds after the orchestrator. --control kills only the members.
"""

import sys
import time

from harness import Lab

with Lab() as lab:
    lab.start(members=10, mib=48, drainRate="1MiB")
    lab.scale(5)
    lab.until(lambda: lab.status()["drain"]["bytesMoved"] > 8 << 20, 30)
    seen, names = [lab.status()], list(lab.members())
    lab.ebb("chaos", "down", *names)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", "all")
        lab.ebb("up")
    for turn in range(12):
        seen.append(lab.status())
        time.sleep(0.3)
        if turn == 5:
            lab.ebb("chaos", "heal")
    moved = [
        status["drain"]["bytesMoved"]
        for status in seen
        if status["drain"] and status["operation"]["id"] == seen[0]["operation"]["id"]
    ]
    lab.figure = f"bytesMoved was {moved}"
    lab.expect(moved == sorted(moved), "bytesMoved never falls")
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.converges(60, 5)
