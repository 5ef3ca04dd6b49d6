#!/usr/bin/env python3
"""What the main job's steady load costs 90 members, and how long they take to return from the deletion of every pod.

usage: steady.py EBB [STEP...]
A step is `load`, `restart`, `profile`, `pin`, `batch`, or words for the file that `switches.patch` reads.
$STOCK, such as `w1,w64,r1,r64`, has `valkey-benchmark` send writes or reads of those depths instead.
Figures are for one write: microseconds of processor time, with wake-ups in brackets, and bytes to the device.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from datetime import datetime
from pathlib import Path
from urllib.parse import urlparse

MEMBERS = int(os.environ.get("MEMBERS", "90"))
LOAD = os.environ.get(
    "LOAD", "--rate 180000 --mix get=10,set=45,incr=4,del=1 --keys 1000000"
)
SWITCHES = Path("/dev/shm/ebb-switches")
EVENTS = [
    "killed pod",
    "started pod",
    "opened",
    "leading the quorum",
    "reached the coord",
]


def processes(home: str) -> dict[Path, str]:
    roles = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except (OSError, UnicodeError):
            continue
        if words[1:2] == ["internal"] and any(word.startswith(home) for word in words):
            roles[process] = words[2]
    return roles


def usage(roles: dict[Path, str], home: str) -> Counter[str]:
    used: Counter[str] = Counter()
    for process, role in roles.items():
        used["all"] += (
            sum(
                map(
                    int,
                    (process / "stat").read_text().rpartition(")")[2].split()[11:13],
                )
            )
            * 10_000
        )
        for thread in process.glob("task/*"):
            try:
                nanoseconds, _, runs = map(
                    int, (thread / "schedstat").read_text().split()
                )
                name = (thread / "comm").read_text().strip()
            except OSError:
                continue
            part = (
                "log"
                if name == "ebb-log"
                else role
                if thread.name == process.name or role == "gateway"
                else "other"
            )
            used.update({part: nanoseconds // 1000, f"{part} runs": runs})
    device = os.stat(home).st_dev
    used["bytes"] = 512 * int(
        Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        .read_text()
        .split()[6]
    )
    return used


def start_load(ebb: list[str], seconds: int) -> "subprocess.Popen[bytes]":
    line = f"bench db -o json --duration {seconds}s {LOAD}"
    return subprocess.Popen(
        ebb + line.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )


def measure(ebb: list[str], home: str) -> str:
    if "STOCK" in os.environ:
        return stock_client(ebb, home)
    bench, roles = start_load(ebb, 4), processes(home)
    time.sleep(1.2)
    began, before = time.monotonic(), usage(roles, home)
    time.sleep(2.5)
    seconds, used = time.monotonic() - began, usage(roles, home) - before
    writes = json.loads(bench.communicate()[0])["writes"]
    assert bench.returncode == 0, "an answer was wrong"
    count = writes["perSecond"] * seconds
    parts = [
        f"{it} {used[it] / count:.1f} ({used[f'{it} runs'] / count:.2f})"
        for it in ["gateway", "member", "log"]
    ]
    return (
        f"{writes['perSecond'] / 1000:.0f}k/s p50 {writes['p50Ms']:.1f} p99 {writes['p99Ms']:.0f} "
        f"{used['all'] / count:.0f} us: {' '.join(parts)} {used['bytes'] / count:.0f} B"
    )


def stock_client(ebb: list[str], home: str) -> str:
    url = urlparse(subprocess.check_output([*ebb, "endpoint", "db"], text=True).strip())
    client = f"valkey-benchmark -h {url.hostname} -p {url.port} -a {url.password} --cluster --csv --threads 8 -d 256 -r 20"
    figures, roles = [], processes(home)
    for load in os.environ["STOCK"].split(","):
        before = usage(roles, home)
        command = (
            "set k:{tag}:__rand_int__ __data__"
            if load[0] == "w"
            else "get k:{tag}:__rand_int__"
        )
        line = f"{client} --duration 2 {'-c 512' if load[1] == '1' else '-c 64 -P 64'} -- {command}"
        rate = float(
            subprocess.check_output(line.split(), text=True)
            .splitlines()[-1]
            .split('","')[1]
        )
        used = usage(roles, home) - before
        parts = [f"{used[it] / rate / 2:.1f}" for it in ["gateway", "member", "log"]]
        figures.append(
            f"{load} {rate / 1000:.0f}k {'+'.join(parts)} us {used['bytes'] / rate / 2:.0f} B"
        )
    return ", ".join(figures)


def restart(ebb: list[str], home: str) -> str:
    bench = start_load(ebb, 5)
    time.sleep(1.5)
    began = time.time()
    subprocess.run(
        [*ebb, "delete", "pods", "--all", "--new-addresses"],
        check=True,
        capture_output=True,
    )
    report = json.loads(bench.communicate()[0])
    assert bench.returncode == 0, "an answer was wrong"
    logs = "".join(
        path.read_text()
        for it in ["hosts/*/log", "hosts/*/pods/*/log"]
        for path in Path(home).glob(it)
    )
    spans = []
    for event in EVENTS:
        times = [
            datetime.fromisoformat(it).timestamp() - began
            for it in re.findall(rf"(\S+Z) +INFO {event}", logs)
        ]
        times = [it for it in times if it > 0] or [0]
        spans.append(f"{event.split()[0]} {min(times):.2f}-{max(times):.2f}")
    return f"stall {report['longestWriteStallMs']:.0f} ms, p50 {report['writes']['p50Ms']:.0f}: {', '.join(spans)}"


def take(step: str, ebb: list[str], home: str) -> str:
    members = [process for process, role in processes(home).items() if role == "member"]
    cores = sorted(os.sched_getaffinity(0))
    SWITCHES.write_text(step)
    for place, member in enumerate(members):
        os.sched_setaffinity(
            int(member.name), [cores[place % len(cores)]] if step == "pin" else cores
        )
        os.sched_setscheduler(
            int(member.name),
            os.SCHED_BATCH if step == "batch" else os.SCHED_OTHER,
            os.sched_param(0),
        )
    if step.startswith("profile"):
        line = f"perf record -q -a -F 999 -D 1400 -o {step}.data sleep 2.9"
        with subprocess.Popen(line.split(), stderr=subprocess.DEVNULL):
            return (
                restart(ebb, home) if step.endswith("restart") else measure(ebb, home)
            )
    return restart(ebb, home) if step == "restart" else measure(ebb, home)


def main(program: str, *steps: str) -> None:
    spec = {
        "apiVersion": "ebb/v1",
        "kind": "Cluster",
        "metadata": {"name": "db"},
        "spec": {"members": MEMBERS},
    }
    with tempfile.TemporaryDirectory() as home:
        ebb = [program, "--home", home]
        try:
            for line in ["up", "apply -f -", "wait db"]:
                subprocess.run(
                    ebb + line.split(),
                    input=json.dumps(spec).encode(),
                    check=True,
                    capture_output=True,
                )
            for step in steps:
                print(step, take(step, ebb, home), flush=True)
        finally:
            SWITCHES.unlink(missing_ok=True)
            subprocess.run([*ebb, "down"], check=True, capture_output=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
