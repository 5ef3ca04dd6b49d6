#!/usr/bin/env python3
"""Shows a run of the rig in steps of 1.5 s: what receivers, leavers and slowed hosts carried, and then the events.

usage: course.py DIR, where DIR is what `ebb-measure rig --out` was given.
"""

import json
import sys
from itertools import dropwhile, pairwise
from pathlib import Path
from statistics import mean
from typing import Any

record = json.loads((Path(sys.argv[1]) / "record.json").read_text())
shrink, shape = record["shrink"], record["shape"]
slowed = [it["host"] for it in record["slowed"]]
ways = (
    ("written", "read")
    if shape["diskRate"] < shape["linkRate"]
    else ("received", "sent")
)
groups = [
    [host for host in shrink[key] if host not in slowed]
    for key in ("receivers", "sources")
]
groups += [[host] for host in slowed]


def rate(first: dict[str, Any], last: dict[str, Any], host: str, way: str) -> float:
    index = record["hosts"].index(host)
    return (
        (last["hosts"][index][way] - first["hosts"][index][way])
        / (last["at"] - first["at"])
        / 1e6
    )


print(
    "s | mean MB/s",
    *ways,
    "by receivers, leavers,",
    *slowed,
    "| MB left, MB to read back, sidelined, comparing",
)
for first, last in pairwise([it for it in record["readings"] if it["at"] > -2][::6]):
    cells = (
        " ".join(
            f"{mean(rate(first, last, host, way) for host in group):4.1f}"
            for way in ways
        )
        for group in groups
    )
    sample = min(shrink["samples"], key=lambda it: abs(it["at"] - last["at"]))
    left = (sample[key] // 10**6 for key in ("bytesLeft", "bytesToReadBack"))
    print(
        f"{last['at']:5.1f} |",
        " | ".join(cells),
        "|",
        *left,
        sample["sidelined"],
        "c" * last["isComparing"],
    )
for event in dropwhile(lambda it: "scale to" not in it["message"], record["events"]):
    if event["reason"] != "StateChanged":
        print(event["at"][14:22], event["message"])
