#!/usr/bin/env python3
"""Sums up the `pace` lines that members log at the debug level, for each second of a drain.

usage: timeline.py FOLDER [NAME]

FOLDER holds the members' logs, at any depth. With NAME, only the logs whose paths contain it are read.
The steps are in percent of the time for which a copy was open. The other figures are medians over the members.
"""

import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from statistics import mean, median

FIGURES = [
    "share",
    "mean",
    "tail",
    "calm",
    "window",
    "writes_allowed",
    "reads_allowed",
    "longest_sync",
]
STEPS = {
    "incoming": [
        "offer",
        "rows",
        "resume",
        "write_turn",
        "receive",
        "write",
        "sync",
        "read_back",
    ],
    "outgoing": ["read_turn", "send", "answer"],
}


def heartbeats(folder: str, name: str = "") -> list[dict]:
    found: list[dict] = []
    for path in Path(folder).rglob("*"):
        for line in (
            path.read_text(errors="replace").splitlines()
            if path.is_file() and name in str(path)
            else []
        ):
            if " pace share=" in line:
                beat = defaultdict(
                    float,
                    {
                        k: float(v)
                        for k, v in re.findall(r"(\w+)=([\d.]+)(?= |$)", line)
                    },
                )
                beat.update(
                    path=path,
                    line=line,
                    at=datetime.fromisoformat(line.split()[0]).timestamp(),
                )
                found.append(beat)
    return found


def row(beats: list[dict], direction: str) -> list[float]:
    members, period = (
        len({beat["path"] for beat in beats}),
        sum(beat["period"] for beat in beats),
    )
    open_for = sum(beat[direction] * beat["period"] for beat in beats)
    moved = sum(
        beat["written" if direction == "incoming" else "read"] for beat in beats
    )
    return [
        members,
        moved / period / 1e3,
        open_for / period,
        mean(beat["share"] for beat in beats),
        100 * sum(beat["starved"] for beat in beats) / period,
        *(median(beat[figure] for beat in beats) for figure in FIGURES),
        *(
            100 * sum(beat[step] for beat in beats) / open_for
            for step in STEPS[direction]
        ),
    ]


def main() -> None:
    beats = heartbeats(*sys.argv[1:])
    start = min(beat["at"] for beat in beats)
    for direction, steps in STEPS.items():
        print(direction)
        names = [
            "second",
            "members",
            "MB/s",
            "streams",
            "mean_sh",
            "starved",
            *FIGURES,
            *steps,
        ]
        print(*(f"{name[:7]:>7}" for name in names))
        seconds = defaultdict(list)
        for beat in beats:
            if beat[direction]:
                seconds[int(beat["at"] - start)].append(beat)
        for second, some in sorted(seconds.items()):
            print(f"{second:7}", *(f"{figure:7.1f}" for figure in row(some, direction)))


if __name__ == "__main__":
    main()
