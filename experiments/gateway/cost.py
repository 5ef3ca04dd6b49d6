#!/usr/bin/env python3
"""Processor time for a write, over all of an installation's processes, and clients' latency.

usage: cost.py LOAD_GENERATOR SERVER...
Each is an `ebb` binary. The servers take turns, on 15 members and 15 hosts, with homes under $TMPDIR.
$LOADS replaces the list of loads. $PROBE is a command to run during each, with the processes' ids in $PIDS.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

SPEC = '{"apiVersion": "ebb/v1", "kind": "Cluster", "metadata": {"name": "db"}, "spec": {"members": 15}}'
LOADS = "--clients 1; --clients 64; --clients 512; --rate 30000 --connections 300; --clients 64 --pipeline 64"
PARTS = ["gateway", "member", "log"]


def processes(home: str) -> dict[Path, str]:
    roles = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except (OSError, UnicodeError):
            continue
        if words[1:2] == ["internal"] and words[3].startswith(home):
            roles[process] = words[2]
    return roles


def usage(roles: dict[Path, str]) -> Counter[str]:
    """Microseconds in all, and microseconds and wake-ups for each part."""
    used: Counter[str] = Counter()
    for process, role in roles.items():
        # Unlike the threads' own counts, this has those that have ended.
        ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        used["all"] += sum(map(int, ticks)) * 10_000
        for thread in process.glob("task/*"):
            try:
                nanoseconds, _, runs = map(
                    int, (thread / "schedstat").read_text().split()
                )
                name = (thread / "comm").read_text().strip()
            except OSError:
                continue
            is_main = thread.name == process.name or role == "gateway"
            part = "log" if name == "ebb-log" else role if is_main else "other"
            used.update({part: nanoseconds // 1000, f"{part} wake-ups": runs})
    return used


def measure(generator: str, home: str, load: str) -> str:
    line = f"bench db -o json --mix set=1 --duration 7s {load}"
    bench = subprocess.Popen(
        [generator, "--home", home, *line.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    roles = processes(home)
    time.sleep(2)
    before, began = usage(roles), time.monotonic()
    pids = ",".join(process.name for process in roles)
    subprocess.run(
        os.environ.get("PROBE", "sleep 4"),
        shell=True,
        check=True,
        env=os.environ | {"PIDS": pids},
    )
    used, seconds = usage(roles) - before, time.monotonic() - began
    writes = json.loads(bench.communicate()[0])["writes"]
    count = writes["perSecond"] * seconds
    parts = ", ".join(
        f"{part} {used[part] / count:.1f} ({used[f'{part} wake-ups'] / count:.2f})"
        for part in PARTS
    )
    return (
        f"{writes['perSecond']:7.0f}/s p50 {writes['p50Ms']:.2f} p99 {writes['p99Ms']:.1f}  "
        f"{used['all'] / count:.0f} us: {parts}  load {os.getloadavg()[0]:.0f}"
    )


def main(generator: str, *servers: str) -> None:
    for server in servers:
        with tempfile.TemporaryDirectory() as home:
            ebb = [server, "--home", home]
            try:
                for line in ["up", "apply -f -", "wait db"]:
                    subprocess.run(
                        ebb + line.split(),
                        input=SPEC.encode(),
                        check=True,
                        capture_output=True,
                    )
                for load in os.environ.get("LOADS", LOADS).split("; "):
                    figures = measure(generator, home, load)
                    print(f"{server[-12:]:12} {load:31} {figures}", flush=True)
            finally:
                subprocess.run([*ebb, "down"], check=True, capture_output=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
