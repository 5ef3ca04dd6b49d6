#!/usr/bin/env python3
"""Shows a run of the rig by quarter seconds: clients' writes, and each host's MB/s.

Usage: rig_timeline.py DIR [STEP], where DIR is what `ebb-measure rig --out` was given, and STEP merges so many quarters.
"""

import json
import sys
from itertools import pairwise
from pathlib import Path
from typing import Any

record = json.loads((Path(sys.argv[1]) / "record.json").read_text())
step = int(sys.argv[2]) if sys.argv[2:] else 1


def worst_write_p99(load: dict[str, Any], start: float, end: float) -> float:
    request = next(
        phase["atSeconds"] for phase in load["phases"] if phase["name"] == "shrink"
    )
    spans = (
        span
        for span in load["timeline"]
        if start <= span["atSeconds"] + span["seconds"] / 2 - request < end
    )
    return max((span["writes"]["p99Ms"] for span in spans), default=0)


print("    s  each client's p99, ms | read and written by", *record["hosts"])
for first, last in pairwise(
    reading for reading in record["readings"][::step] if reading["at"] > -1
):
    seconds = last["at"] - first["at"]
    p99s = " ".join(
        f"{worst_write_p99(load, first['at'], last['at']):5.1f}"
        for load in record["loads"]
    )
    rates = (
        " ".join(
            f"{(after[way] - before[way]) / seconds / 1e6:3.0f}"
            for way in ("read", "written")
        )
        for before, after in zip(first["hosts"], last["hosts"], strict=True)
    )
    print(
        f"{last['at']:5.2f}", p99s, "c" if last["isComparing"] else " ", "|".join(rates)
    )
