#!/usr/bin/env python3
"""Packets, processor time and latency for each request, on a cluster of one member a host.

usage: EBB_BIN=... request_cost.py apart|together MEMBERS STEP...

With `apart`, each host has a network namespace and a tmpfs of its own. With `together`, all share the disk of $TMPDIR.
A step is words such as `rate=30000 conns=64`, `clients=512 mix=set=1`, or `valkey=get clients=64 depth=64`, whose answers
aren't checked. `cores=N` holds everything to that many, `calls=1` counts system calls, and `profile=FILE` runs perf.
A step is also written to /dev/shm/knobs, for switches.patch. It needs root.
"""

import collections
import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time
import urllib.parse

if "ISOLATED" not in os.environ:
    SETUP = 'ip link set lo up; mount -t tmpfs -o size=40g tmpfs /dev/shm; ISOLATED=1 exec python3 -Bu "$@"'
    os.execvp(
        "unshare", ["unshare", "--net", "--mount", "sh", "-ec", SETUP, "-", *sys.argv]
    )
sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "regressions/support"))

from crowds import processes  # type: ignore[import-not-found]
from harness import EBB, Lab  # type: ignore[import-not-found]
from machines import CONTROL_IP, Machines  # type: ignore[attr-defined]

ALL_CORES = sorted(os.sched_getaffinity(0))
Counts = collections.Counter[str]


def start(lab: Lab, is_apart: bool, members: int) -> None:
    if not is_apart:
        lab.ebb(
            "up",
            "--hosts",
            ",".join(f"{zone}={min(members // 5, 3)}" for zone in "abcde"),
        )
        return lab.create(members=members)
    machines, names = (
        Machines(lab),
        [f"{zone}-{n}" for zone in "abcde" for n in range(members // 5)],
    )
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    for name in names:
        lab.mount(
            home := machines.add(name),
            "-t",
            "tmpfs",
            "-o",
            "size=40g,mode=700",
            "tmpfs",
        )
        shutil.copy(lab.home / "token", home)
    machines.acquaint()
    for name in names:
        machines.agent(name)
    assert lab.until(lambda: len(lab.get("hosts")) == len(names), 60)
    lab.create(members=members)


def count(roles: dict[int, str]) -> Counts:
    counts, networks = (
        Counts(),
        {os.readlink(f"/proc/{pid}/ns/net"): pid for pid in roles},
    )
    counts["stolen"] = int(pathlib.Path("/proc/stat").read_text().split()[8])
    for pid in networks.values():
        lines = pathlib.Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        counts["packets"] += int(values[names.index("OutSegs")])
    for pid, role in roles.items():
        ticks = (
            pathlib.Path(f"/proc/{pid}/stat")
            .read_text()
            .rpartition(")")[2]
            .split()[11:13]
        )
        counts["all"] += sum(map(int, ticks)) * 10_000
        for thread in pathlib.Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                running = int((thread / "schedstat").read_text().split()[0])
                name = (thread / "comm").read_text().strip()
                is_loop = role.startswith("member") and thread.name == str(pid)
                part = (
                    "loop"
                    if is_loop
                    else {"ebb-log": "log", "gateway": "gateway"}.get(name, "other")
                )
                counts[part] += running // 1000
    return counts


def load(lab: Lab, step: dict[str, str], seconds: int) -> str:
    if "valkey" in step:
        url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
        command = {
            "get": "get k:{tag}:__rand_int__",
            "set": "set k:{tag}:__rand_int__ __data__",
        }[step["valkey"]]
        return (
            f"valkey-benchmark -h {url.hostname} -p {url.port} -a {url.password} --cluster --csv --threads 8 -d 256 "
            f"--duration {seconds} -r 20 -c {step['clients']} -P {step.get('depth', 1)} -- {command}"
        )
    flags = {
        "rate": "rate",
        "conns": "connections",
        "clients": "clients",
        "depth": "pipeline",
    }
    return (
        f"{EBB} --home {lab.home} bench db -o json --duration {seconds}s --keys 100000 "
        f"--mix {step.get('mix', 'get=10,set=45,incr=4,del=1')} "
    ) + " ".join(
        f"--{flag} {step[word]}" for word, flag in flags.items() if word in step
    )


def measure(lab: Lab, words: str) -> None:
    step, roles = dict(word.split("=", 1) for word in words.split()), processes(lab)
    pathlib.Path("/dev/shm/knobs").write_text(words)
    for pid in [os.getpid(), *roles]:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(
                    int(thread), ALL_CORES[: int(step.get("cores", len(ALL_CORES)))]
                )
    time.sleep(0.5)
    client = subprocess.Popen(
        load(lab, step, 4).split(),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    time.sleep(1.3)
    watch, pids = ["sleep", "2"], ",".join(map(str, roles))
    if "calls" in step:
        watch = [
            "perf",
            "stat",
            "-x,",
            "-e",
            "raw_syscalls:sys_enter",
            "-p",
            pids,
            *watch,
        ]
    elif "profile" in step:
        watch = [
            "perf",
            "record",
            "-g",
            "-F",
            "999",
            "-o",
            step["profile"],
            "-p",
            pids,
            *watch,
        ]
    began, before = time.monotonic(), count(roles)
    watched = subprocess.run(watch, capture_output=True, text=True, check=True).stderr
    seconds, used = time.monotonic() - began, count(roles) - before
    output = client.communicate()[0]
    if "valkey" in step:
        cells = output.splitlines()[-1].split('","')
        rate, p50, p99 = (float(cells[column]) for column in (1, 4, 6))
    else:
        kinds = [
            kind
            for kind in map(json.loads(output).get, ["writes", "reads"])
            if kind and kind["perSecond"]
        ]
        rate, p50, p99 = (
            sum(kind["perSecond"] for kind in kinds),
            kinds[0]["p50Ms"],
            kinds[0]["p99Ms"],
        )
    each = {name: total / rate / seconds for name, total in used.items()}
    parts = "+".join(f"{each.get(part, 0):.3g}" for part in ["gateway", "loop", "log"])
    calls = (
        f" {int(watched.split(',')[0]) / rate / 2:.1f} calls" if "calls" in step else ""
    )
    print(
        f"{words}: {rate / 1000:.1f}k {p50:.2f}/{p99:.1f}ms {each['all']:.0f}us={parts} "
        f"{each['packets']:.1f}pk stolen {used['stolen'] / 100 / seconds:.1f}{calls}{' FAILED' * bool(client.returncode)}"
    )


if __name__ == "__main__":
    pathlib.Path("/dev/shm/knobs").write_text("")
    with Lab() as lab:
        signal.alarm(900)
        start(lab, sys.argv[1] == "apart", int(sys.argv[2]))
        for words in sys.argv[3:]:
            measure(lab, words)
