#!/usr/bin/env python3
"""Runs `ebb demo` of any release, and prints what the whole machine did in each step of its shrink.

usage: watch.py EBB [ARGUMENTS OF THE DEMO...]

ROWS is the number of steps. With TRACE=1, it also says what the device spent its time on, which needs `perf`.
"""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import device

Counters = dict[str, float]


def counters() -> Counters:
    number = os.stat(tempfile.gettempdir()).st_dev
    disk = [
        int(it)
        for it in Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")
        .read_text()
        .split()
    ]
    cpu = [int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9]]
    return {
        "user": cpu[0] + cpu[1],
        "sys": cpu[2] + cpu[5] + cpu[6],
        "steal": cpu[7],
        "readMB": disk[2] * 512 / 1e6,
        "writeMB": disk[6] * 512 / 1e6,
        "kWrites": disk[4] / 1e3,
    }


def main() -> None:
    command = [sys.argv[1], "demo", "-o", "json", *sys.argv[2:]]
    with tempfile.TemporaryFile() as output:
        demo = subprocess.Popen(
            command, stdout=output, stderr=subprocess.PIPE, text=True
        )
        samples: list[tuple[float, Counters]] = []

        def sample() -> None:
            while demo.poll() is None:
                samples.append((time.monotonic(), counters()))
                time.sleep(0.05)

        threading.Thread(target=sample).start()
        asked, recorder, line = 0.0, None, ""
        served: list[device.Request] = []
        for line in demo.stderr or []:
            if "Starting" in line and "TRACE" in os.environ:
                recorder = device.record()
            elif "Shrinking to" in line:
                asked = time.monotonic()
            elif "Converged on" in line and recorder:
                device.stop(recorder)
                served = list(device.requests())
        if demo.wait():
            print(line[:200])
        if recorder:
            device.stop(recorder)
        output.seek(0)
        show(
            json.load(output),
            [(at - asked, it) for at, it in samples],
            [it._replace(ended=it.ended - asked) for it in served],
        )


def show(
    report: dict, samples: list[tuple[float, Counters]], served: list[device.Request]
) -> None:
    zero, length, latency = (
        report["requestedAtSeconds"],
        report["shrinkSeconds"],
        report["latency"],
    )
    rows = int(os.environ.get("ROWS", "12"))
    edges = [-20, -12, -5, *(length * row / rows for row in range(rows + 1))]
    print("until moved unread pace p50 p99", *samples[0][1], "busy% bulkMB/s")
    for start, end in itertools.pairwise(edges):
        (began, first), (ended, last) = (
            min(samples, key=lambda it: abs(it[0] - at)) for at in (start, end)
        )
        drain: dict = [
            {},
            *(
                it
                for it in report["timeline"]["drain"]
                if it["atSeconds"] - zero <= end
            ),
        ][-1]
        state = [
            drain.get("bytesMoved", 0) / 1e6,
            drain.get("bytesToReadBack", 0) / 1e6,
            drain.get("pacePercent") or 0,
        ]
        steps = [
            it["writes"]
            for it in report["timeline"]["latency"]
            if start <= it["atSeconds"] - zero < end
        ]
        middle = [
            sorted(it[name] for it in steps)[len(steps) // 2] if steps else 0
            for name in ("p50Ms", "p99Ms")
        ]
        rates = [
            (last[name] - first[name]) / max(ended - began, 1e-3) for name in first
        ]
        if within := [it for it in served if start <= it.ended < end]:
            bulk = [it for it in within if it.kind[-1] == "W" and it.size >= 1 << 17]
            rates.append(100 * sum(it.seconds for it in within) / (end - start))
            took = sum(it.seconds for it in bulk)
            rates.append(sum(it.size for it in bulk) / 1e6 / max(took, 1e-6))
        print(f"{end:.1f}", *(round(it) for it in [*state, *middle, *rates]))
    if served:
        print(
            "10 s before:", device.totals([it for it in served if -10 <= it.ended < 0])
        )
        print("shrink:", device.totals([it for it in served if 0 <= it.ended < length]))
    for costs in (report[it] for it in ("costsBefore", "costs") if it in report):
        used = sorted(costs["processorSeconds"].items(), key=lambda it: -it[1])
        print(
            "cores:",
            *(
                f"{name.removeprefix('member: ')[:7]} {seconds / costs['seconds']:.1f}"
                for name, seconds in used[:8]
            ),
        )
    deletion = report["deletion"] or {"atSeconds": zero, "writableSeconds": 0}
    print(
        f"shrink {length:.2f} s, preload {report['preloadSeconds']:.0f} s, x{report['movedOverLeast']:.2f},",
        f"deletion at {deletion['atSeconds'] - zero:.1f} for {deletion['writableSeconds']:.1f},",
        f"p99 {latency['before']['writes']['p99Ms']:.0f} then",
        *(round(it["writes"]["p99Ms"]) for it in latency["windows"]),
    )
    print(
        f"passed {report['passed']}, p50 {latency['before']['writes']['p50Ms']:.0f} then",
        *(round(it["writes"]["p50Ms"]) for it in latency["windows"]),
    )
    if costs := report.get("costs"):
        print(
            f"read {costs['bytesRead'] / 1e9:.1f} GB, wrote {costs['bytesWritten'] / 1e9:.1f}"
        )
    print(
        *(
            f"{it['name'][:9]} {it['seconds']:.1f}"
            for it in report["timeline"].get("steps", [])
        ),
        sep=", ",
    )


main()
