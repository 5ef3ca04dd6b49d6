#!/usr/bin/env python3
"""Processor time for a write, over all of an installation's processes, and clients' latency.

usage: cost.py LOAD_GENERATOR SERVER...
Each is an `ebb` binary. The servers take turns, on 15 members and 15 hosts, with homes under $TMPDIR.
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
LOADS = "--clients 1; --clients 64; --clients 512; --rate 30000 --connections 300; --clients 64 --pipeline 16"


def microseconds_by_role(home: str) -> Counter[str]:
    used: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if words[1:2] == ["internal"] and words[3].startswith(home):
                for thread in process.glob("task/*/schedstat"):
                    used[words[2]] += int(thread.read_text().split()[0]) // 1000
        except (OSError, UnicodeError):
            pass
    return used


def measure(generator: str, home: str, load: str) -> str:
    line = f"bench db -o json --mix set=1 --duration 7s {load}"
    bench = subprocess.Popen(
        [generator, "--home", home, *line.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(2)
    before, began = microseconds_by_role(home), time.monotonic()
    time.sleep(4)
    used, seconds = microseconds_by_role(home) - before, time.monotonic() - began
    writes = json.loads(bench.communicate()[0])["writes"]
    count = writes["perSecond"] * seconds
    return (
        f"{writes['perSecond']:7.0f}/s  p50 {writes['p50Ms']:.2f} p99 {writes['p99Ms']:.1f} ms  "
        f"{used.total() / count:.0f} us, of which gateways {used['gateway'] / count:.0f}  load {os.getloadavg()[0]:.0f}"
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
                    print(f"{server[-16:]:16} {load:31} {figures}", flush=True)
            finally:
                subprocess.run([*ebb, "down"], check=True, capture_output=True)


main(*sys.argv[1:])
