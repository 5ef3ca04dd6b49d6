#!/usr/bin/env python3
"""Where a shrink's time went, from what gauge.py and stages.py recorded beside `ebb-measure machines --record`.

usage: phases.py CONTROL_FOLDER GAUGE...     Each gauge is HOST/.../gauge.jsonl.gz, two folders below its host's name.
"""

import gzip
import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

# A machine that takes in or sends less than this in a sample is not copying. Clients' traffic stays below it.
COPYING_MB_S = 30


def lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in gzip.open(path, "rt") if line.endswith("\n")]


def marks(times: list[float]) -> str:
    times = sorted(times)
    return f"half {median(times):.1f} s, 90% {times[int(len(times) * 0.9) - 1]:.1f} s, last {times[-1]:.1f} s"


def steps(samples: list[dict], start: float) -> list[dict]:
    """What a machine did between each two samples."""
    found = []
    for old, new in pairwise(samples):
        ticks = [b - a for a, b in zip(old["cpu"], new["cpu"])]
        user, nice, system, idle, iowait, irq, softirq, steal = (
            part / sum(ticks) for part in ticks
        )
        seconds, link, disk = (
            new["t"] - old["t"],
            max(new["net"], key=lambda name: new["net"][name][0]),
            new["disk"]["vda"],
        )
        net = [b - a for a, b in zip(old["net"][link], new["net"][link])]
        ebb = sum(ran for ran, _ in new["ms"].values()) / 4000 / seconds
        found.append({
            "t": new["t"] - start, "seconds": seconds, "ms": new["ms"], "ebb": ebb, "steal": steal, "iowait": iowait, "idle": idle,
            "network": max(0, user + nice + system + irq + softirq - ebb), "in": net[0] / 1e6 / seconds, "out": net[2] / 1e6 / seconds,
            "packets": (net[1] + net[3]) / seconds, "disk": (disk[2] - old["disk"]["vda"][2]) / 1000 / seconds,
        })  # fmt: skip
    return found


def shares(rows: list[dict], keys: str = "ebb network steal iowait idle disk") -> str:
    rates = f"; in {mean(r['in'] for r in rows):.0f}, out {mean(r['out'] for r in rows):.0f} MB/s"
    return (
        ", ".join(
            f"{key} {100 * mean(row[key] for row in rows):.0f}%" for key in keys.split()
        )
        + rates
    )


def main() -> None:
    control = Path(sys.argv[1])
    record = json.loads(gzip.decompress((control / "record.json.gz").read_bytes()))
    shrink, when = (
        record["shrink"],
        lambda text: datetime.fromisoformat(text).timestamp(),
    )
    ledger = max(
        (
            json.loads(gzip.decompress(path.read_bytes()))
            for path in control.glob("ledger-*")
            if path.stat().st_size > 60
        ),
        key=len,
    )
    start = min(when(entry["at"]) for entry in ledger)
    end, deleted = shrink["seconds"], shrink["deletedAt"] or shrink["seconds"]
    print(
        f"{end:.1f} s for {shrink['leastBytes'] / 1e9:.0f} GB; pods deleted at {deleted:.1f} s"
    )
    for stage in ("marked", "excluded", "drained", "verified", "destroyed"):
        print(
            f"leavers {stage}:",
            marks(
                [
                    when(entry["at"]) - start
                    for entry in ledger
                    if entry["stage"] == stage
                ]
            ),
        )

    hosts = {
        Path(path).parts[-3]: steps(lines(Path(path)), start) for path in sys.argv[2:]
    }
    during = {
        host: [row for row in rows if 0 < row["t"] <= end]
        for host, rows in hosts.items()
    }
    has_gateway = {
        host
        for host, rows in during.items()
        if sum(
            ms[0]
            for row in rows
            for name, ms in row["ms"].items()
            if name.startswith("gateway")
        )
        > 2000
    }
    for title, group, way in (
        ("receivers", shrink["receivers"], "in"),
        ("leavers", shrink["sources"], "out"),
    ):
        done = {
            host: max(row["t"] for row in during[host] if row[way] > COPYING_MB_S)
            for host in group
        }
        most = sorted(done.values())[int(len(done) * 0.9) - 1]
        print(f"\n{title} end their copies:", marks(list(done.values())))
        rows = [row for host in group for row in during[host] if row["t"] <= most]
        print("  up to the 90%:", shares(rows))
        state = lambda host, row, way=way, done=done: (
            "copying"
            if row[way] > COPYING_MB_S
            else "done"
            if row["t"] > done[host]
            else "restart"
            if deleted < row["t"] < deleted + 4
            else "starting"
            if row["t"] < 2
            else "gap"
        )
        states = Counter(
            state(host, row)
            for host in group
            for row in during[host]
            if row["t"] <= most
        )
        print(
            "  time by state:",
            {
                name: f"{100 * count / states.total():.0f}%"
                for name, count in states.items()
            },
        )
        print(
            "  while copying:", shares([row for row in rows if row[way] > COPYING_MB_S])
        )
        for label, some in (
            ("with a gateway", set(group) & has_gateway),
            ("without", set(group) - has_gateway),
        ):
            if some:
                print(
                    f"  {len(some)} {label}: {marks([done[host] for host in some])};",
                    shares(
                        [
                            row
                            for host in some
                            for row in during[host]
                            if 2 < row["t"] < deleted
                        ]
                    ),
                )
        threads: dict[str, list[int]] = defaultdict(lambda: [0, 0])
        for row in rows:
            for name, ms in row["ms"].items():
                threads[name] = [a + b for a, b in zip(threads[name], ms)]
        seconds = sum(row["seconds"] for row in rows)
        print(
            "  cores run (and queued):",
            ", ".join(
                f"{name} {ran / seconds / 1000:.2f} ({queued / seconds / 1000:.2f})"
                for name, (ran, queued) in sorted(
                    threads.items(), key=lambda item: -item[1][0]
                )[:7]
            ),
        )
        for host in sorted(done, key=done.__getitem__)[-7:]:
            moved = sum(row[way] * row["seconds"] for row in during[host]) / 1000
            tail = [
                row for row in during[host] if done[host] - 6 < row["t"] <= done[host]
            ]
            print(
                f"  late: {host}{' (gateway)' * (host in has_gateway)} at {done[host]:.1f} s, {moved:.1f} GB; its last 6 s: {shares(tail)}"
            )

    print("\nsecond, GB/s into receivers, receivers copying, leavers copying")
    for second in range(0, int(end) + 1, 2):
        at = lambda host, way, second=second: mean(
            [row[way] for row in during[host] if second < row["t"] <= second + 2] or [0]
        )
        taken = [at(host, "in") for host in shrink["receivers"]]
        print(
            second,
            f"{sum(taken) / 1000:.1f}",
            sum(rate > COPYING_MB_S for rate in taken),
            sum(at(host, "out") > COPYING_MB_S for host in shrink["sources"]),
        )


if __name__ == "__main__":
    main()
