#!/usr/bin/env python3
"""The rate of reads on 15 members, and the processor time of each in gateways and in members.

usage: reads.py EBB [LOAD...]
A load is a command of `valkey-benchmark`, its clients and their depth, as in get:64:64. Those answers aren't checked, but with
bench:64:64 `ebb bench` reads skewed keys and checks them. With $PERF, each load's profile is kept in that folder.
"""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
from urllib.parse import urlparse

EBB, LOADS = sys.argv[1], sys.argv[2:] or ["get:512:1", "get:64:64"]
SECONDS, THREADS, KEYS = (
    int(os.environ.get(*it))
    for it in [("DURATION", "3"), ("THREADS", "8"), ("KEYS", "20")]
)
SPEC = {"apiVersion": "ebb/v1", "kind": "Cluster", "metadata": {"name": "db"}}
COMMANDS = {
    "set": "set k:{tag}:__rand_int__ __data__",
    "get": "get k:{tag}:__rand_int__",
}


def call(line: str, given: str = "") -> str:
    return subprocess.check_output(
        line.split(), input=given, text=True, stderr=subprocess.DEVNULL
    )


def processes(home: str, role: str) -> list[str]:
    lines = call("ps -eww -o pid,args").splitlines()
    return [line.split()[0] for line in lines if home in line and role in line.split()]


def used(pids: list[str]) -> float:
    fields = [
        pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        for pid in pids
    ]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def serve(ebb: str, client: str, load: str) -> tuple[float, float]:
    command, clients, depth = load.split(":")
    if command == "bench":
        flags = f"--mix get=19,set=1 --duration {SECONDS}s --clients {clients} --pipeline {depth}"
        reads = json.loads(call(f"{ebb} bench db -o json {flags}"))["reads"]
        return reads["perSecond"], reads["p99Ms"]
    table = call(
        f"{client} --duration {SECONDS} -c {clients} -P {depth} -- {COMMANDS[command]}"
    )
    row = table.splitlines()[-1].split('","')
    return float(row[1]), float(row[6])


with tempfile.TemporaryDirectory() as folder:
    ebb = f"{EBB} --home {folder}/home"
    try:
        call(f"{ebb} up")
        call(
            f"{ebb} apply -f -",
            json.dumps(
                SPEC | {"spec": {"members": 15, "config": {"cacheSize": "32MiB"}}}
            ),
        )
        call(f"{ebb} wait db")
        time.sleep(1.5)
        url = urlparse(call(f"{ebb} endpoint db").strip())
        login = f"-h {url.hostname} -p {url.port} -a {url.password}"
        client = f"valkey-benchmark {login} --cluster --csv --threads {THREADS} -d 256 -r {KEYS}"
        call(f"{client} -c 64 -P 64 -n {KEYS * 16384 * 3} -- {COMMANDS['set']}")
        roles = [processes(folder, role) for role in ["gateway", "member"]]
        for load in LOADS:
            before = [used(pids) for pids in roles]
            pids = ",".join(roles[0] + roles[1])
            perf = (
                f"perf record -q -F 999 -o {os.environ['PERF']}/{load} -p {pids} "
                if "PERF" in os.environ
                else ""
            )
            rate, p99 = serve(ebb, perf + client, load)
            gateways, members = (
                (used(it) - was) * 1e6 / rate / SECONDS
                for it, was in zip(roles, before)
            )
            print(
                f"{load} {rate / 1000:.0f}k/s p99 {p99:.1f} ms {gateways:.2f}+{members:.2f} us",
                end="; ",
                flush=True,
            )
    finally:
        print(flush=True)
        call(f"{ebb} down")
