#!/usr/bin/env python3
"""On any machine: twice a second, records what its processors, link and disk did, and what Ebb's threads ran and waited.

usage: gauge.py OUT.jsonl
"""

import json
import re
import sys
import time
from collections import defaultdict
from pathlib import Path


def threads() -> dict[str, tuple[str, int, int]]:
    """Each of Ebb's threads: its role and name, and its nanoseconds on a processor and in the run queue."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_bytes().decode().split("\0")
            if not Path(words[0]).name.startswith("ebb") and "/ebb" not in str(
                (process / "exe").readlink()
            ):
                continue
            role = next(
                (word for word in words[1:] if word.isalpha() and word != "internal"),
                "?",
            )
            for task in (process / "task").iterdir():
                name = re.sub(r"[-_ ]?\d+$", "", (task / "comm").read_text().strip())
                ran, queued, _ = (task / "schedstat").read_text().split()
                found[task.name] = (f"{role}:{name}", int(ran), int(queued))
        except OSError:
            continue
    return found


def counters() -> dict[str, object]:
    links = [
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "cpu": [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]],
        "net": {
            row[0]: [int(row[i]) for i in (1, 2, 9, 10)]
            for row in links
            if row[0] != "lo" and row[1] != "0"
        },
        "disk": {
            row[2]: [int(row[i]) for i in (5, 9, 12)]
            for row in disks
            if re.fullmatch(r"vd.|sd.|nvme.n.", row[2])
        },
    }


def main() -> None:
    before = threads()
    with open(sys.argv[1], "a") as out:
        while True:
            time.sleep(0.5 - time.time() % 0.5)
            now = threads()
            spent: dict[str, list[int]] = defaultdict(lambda: [0, 0])
            for task, (name, ran, queued) in now.items():
                _, had_run, had_queued = before.get(task, ("", 0, 0))
                spent[name][0] += (ran - had_run) // 1_000_000
                spent[name][1] += (queued - had_queued) // 1_000_000
            before = now
            busy = {name: ms for name, ms in spent.items() if any(ms)}
            print(
                json.dumps(
                    {"t": round(time.time(), 2), **counters(), "ms": busy},
                    separators=(",", ":"),
                ),
                file=out,
                flush=True,
            )


if __name__ == "__main__":
    main()
