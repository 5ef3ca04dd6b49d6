#!/usr/bin/env python3
"""What a write costs by the map that an `ebb` binary shows, on skewed keys. `ebb bench` checks every answer.

usage: maps.py EBB
It runs $MEMBERS members (15) on as many hosts, with the home under $TMPDIR. $LOADS replaces the list of loads.
The second part lowers the limit on open files, which leaves each gateway one event loop.
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from urllib.parse import urlparse

from cost import processes, usage

EBB, MEMBERS = sys.argv[1], int(os.environ.get("MEMBERS", "15"))
LOADS = "--clients 1; --clients 1024; --rate 150000 --connections 300; --clients 64 --pipeline 16; --clients 256 --pipeline 16; -c 1024; -c 256 -P 16"
SPEC = {"apiVersion": "ebb/v1", "kind": "Cluster", "metadata": {"name": "db"}}


def command(home: str, load: str) -> list[str]:
    if load.startswith("--"):
        return f"{EBB} --home {home} bench db -o json --mix set=1 --duration 6s {load}".split()
    url = urlparse(
        subprocess.check_output(
            [EBB, "--home", home, "endpoint", "db"], text=True
        ).strip()
    )
    login = f"-h {url.hostname} -p {url.port} -a {url.password}"
    count = 4_000_000 if "-P" in load else 1_500_000
    return f"redis-benchmark --cluster {login} -t set -d 200 -r 1000000 -n {count} --threads 8 --csv {load}".split()


def measure(home: str, load: str) -> str:
    bench = subprocess.Popen(
        command(home, load),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    everyone = processes(home)
    time.sleep(1.5)
    before, began = usage(everyone), time.monotonic()
    time.sleep(3 if load.startswith("--") else 1.5)
    used, seconds = usage(everyone) - before, time.monotonic() - began
    output = bench.communicate()[0]
    if bench.returncode:
        return f"exit {bench.returncode}"
    if load.startswith("--"):
        writes = json.loads(output)["writes"]
        rate, p50, p99 = (writes[key] for key in ["perSecond", "p50Ms", "p99Ms"])
    else:
        row = output.splitlines()[-1].replace('"', "").split(",")
        rate, p50, p99 = (float(row[column]) for column in [1, 4, 6])
    whole, gateways = (used[part] / (rate * seconds) for part in ["all", "gateway"])
    return f"{rate:.0f}/s p50 {p50:.2f} p99 {p99:.1f} {whole:.0f} us ({gateways:.1f})"


def run(loads: list[str]) -> None:
    with tempfile.TemporaryDirectory() as home:
        spec = json.dumps(SPEC | {"spec": {"members": MEMBERS}}).encode()
        hosts = ",".join(f"{zone}={MEMBERS // 5}" for zone in "abcde")
        try:
            for line in [f"up --hosts {hosts}", "apply -f -", "wait db"]:
                subprocess.run(
                    [EBB, "--home", home, *line.split()],
                    input=spec,
                    check=True,
                    capture_output=True,
                )
            for load in loads:
                print(f"{load}: {measure(home, load)}", flush=True)
        finally:
            subprocess.run(
                [EBB, "--home", home, "down"], check=True, capture_output=True
            )


run(os.environ.get("LOADS", LOADS).split("; "))
if "LOADS" not in os.environ:
    resource.setrlimit(resource.RLIMIT_NOFILE, (8000, 8000))
    print("with one event loop")
    run(["--clients 1024", "--clients 256 --pipeline 16"])
