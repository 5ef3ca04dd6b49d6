#!/usr/bin/env python3
"""Injects faults into a shrink on the rig until it converges, and then checks the replicas.

usage: ebb-measure rig light-links --slow receiver --meanwhile 'python3 strike.py FAULT...'

Each FAULT is the name of a function in FAULTS. One is drawn every few seconds. `upgrade` needs the new program in $NEW.
The script sees only the rig's own processes and disks, and the rig checks every answer and every acknowledged write.
"""

import contextlib
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

NAME = "measured"
SLOWED, LEAVERS = os.environ["SLOWED"].split(), os.environ["LEAVERS"].split()
BEGAN = time.monotonic()
LONGEST_SECONDS = 60
JOIN = "--join https://10.9.0.1:7400 --token-file /run/control/token"
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)
GROUPS = dict(
    line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split()
)
RIG = Path(GROUPS["cpu"]).parent
assert RIG.name.startswith("ebb-rig-"), "this runs only inside the rig"


def say(text: str) -> None:
    print(f"fault at {time.monotonic() - BEGAN:4.1f} s: {text}", flush=True)


def ebb(line: str) -> Any:
    """Asks again while the answer is a failure, as it is when the coordinators are down."""
    for _ in range(100):
        command = [os.environ["EBB"], *line.split(), "-o", "json"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode == 0:
            return json.loads(done.stdout or "null")
        if done.returncode != 1 or line.startswith(("wait", "compare")):
            break
        time.sleep(0.3)
    sys.exit(f"`ebb {line}` failed: {done.stdout[-2000:]}{done.stderr}")


def processes(host: str, word: str = "") -> dict[int, list[str]]:
    found = {}
    for pid in Path(f"/sys/fs/cgroup/cpu{RIG}/{host}/cgroup.procs").read_text().split():
        with contextlib.suppress(OSError):
            line = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
            if word in " ".join(line):
                found[int(pid)] = line
    return found


def send(pids: dict[int, list[str]], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def some_host() -> str:
    """A slowed host half of the time, since the moves and repeats concern it."""
    hosts = [member["host"] for member in ebb(f"status {NAME}")["members"]]
    return random.choice(SLOWED if SLOWED and random.random() < 0.5 else hosts)


def pod_of(host: str) -> dict[int, list[str]]:
    pods = [pod for pod in ebb("get pods") if pod["host"] == host and pod["cluster"]]
    return {pod["pid"]: [] for pod in pods if pod["pid"] in processes(host)}


def kill(host: str = "") -> None:
    say(f"kill the member on {(host := host or some_host())}")
    send(pod_of(host), signal.SIGKILL)


def pause(host: str = "") -> None:
    host, seconds = host or some_host(), random.uniform(0.5, 5)
    say(f"pause {host} for {seconds:.1f} s")
    send(pids := processes(host), signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


def leader() -> None:
    status = ebb(f"status {NAME}")
    for member in status["members"]:
        if member["name"] == status["coordinatorHealth"]["leader"]:
            say("the leader is next")
            random.choice([kill, pause])(member["host"])


def gateway() -> None:
    say(f"kill the gateway on {(host := some_host())}")
    send(processes(host, "gateway"), signal.SIGKILL)


def power(hosts: list[str] | None = None) -> None:
    """Whatever was not synced is lost. The loop device is held open, so that it keeps its number and its cap."""
    say(f"cut the power of {(hosts := hosts or [some_host()])}")
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    devices = {
        host: next(it[0] for it in mounts if it[1] == f"/run/{host}") for host in hosts
    }
    held = [os.open(device, os.O_RDONLY) for device in devices.values()]
    for host in hosts:
        send(processes(host), signal.SIGSTOP)
    for host in hosts:
        fcntl.ioctl(
            disk := os.open(f"/run/{host}", os.O_RDONLY),
            EXT4_SHUTDOWN,
            WITHOUT_FLUSHING,
        )
        os.close(disk)
    for host in hosts:
        while pids := processes(host):
            send(pids, signal.SIGKILL)
            time.sleep(0.05)
    for host in hosts:
        while subprocess.run(["umount", f"/run/{host}"], check=False).returncode:
            time.sleep(0.1)
        subprocess.run(
            ["mount", "-o", "discard,noinit_itable", devices[host], f"/run/{host}"],
            check=True,
        )
    if len(hosts) == len(HOSTS):
        subprocess.run("rm -rf /dev/shm/ebb-0/*", shell=True, check=True)
    for host in hosts:
        join = "".join(
            f"echo $$ >/sys/fs/cgroup/{it}{RIG}/{host}/cgroup.procs; "
            for it in ("cpu", "cpuacct")
        )
        agent = f"--home /run/{host}/home agent --name {host} --zone {host[0]} {JOIN}"
        start = f'{join}exec setsid nsenter --net=/run/netns/{host} "$@" >>/run/{host}.log 2>&1'
        subprocess.Popen(
            ["sh", "-c", start, "-", os.environ["EBB"], *agent.split()],
            stdin=subprocess.DEVNULL,
        )
    for descriptor in held:
        os.close(descriptor)


def blackout() -> None:
    power(list(HOSTS))
    time.sleep(8)


def cancel() -> None:
    status = ebb(f"status {NAME}")
    # A cancel is refused once a leaver has been verified.
    if status["drain"]["bytesLeft"] > 20e6 and status["desiredMembers"] == len(
        HOSTS
    ) - len(LEAVERS):
        say("cancel, and shrink again")
        ebb(f"cancel {NAME}")
        time.sleep(random.uniform(0.2, 2))
        ebb(f"scale {NAME} --members {status['desiredMembers']}")
        time.sleep(4)


def full() -> None:
    """Leaves one that stays and isn't slowed with room for only a few more copies."""
    host = random.choice([it for it in HOSTS if it not in SLOWED + LEAVERS])
    if len(FILLED) < 3 and host not in FILLED:
        room = os.statvfs(f"/run/{host}")
        left = random.choice([20, 100, 600, 3000]) << 20
        say(f"leave {left >> 20} MiB on {host}")
        FILLED.append(host)
        subprocess.run(
            [
                "fallocate",
                "-l",
                str(room.f_bavail * room.f_frsize - left),
                f"/run/{host}/filler",
            ],
            check=True,
        )


def upgrade() -> None:
    """The rollback follows as soon as the upgrade has ended."""
    for line in (f"upgrade --to {os.environ['NEW']} --soak 1s", "upgrade --rollback"):
        say(
            f"{line}, with {ebb(f'status {NAME}')['drain']['bytesLeft'] >> 20} MiB left"
        )
        before = {pod["version"] for pod in ebb("get pods") if pod["cluster"]}
        ebb(line)
        while before & {pod["version"] for pod in ebb("get pods") if pod["cluster"]}:
            time.sleep(0.5)
        say("the members have changed over")
        time.sleep(10)


FAULTS: dict[str, Callable[[], None]] = {
    it.__name__: it
    for it in (kill, pause, leader, gateway, power, blackout, cancel, full, upgrade)
}
HOSTS = [host["name"] for host in ebb("get hosts")]
FILLED: list[str] = []

while time.monotonic() - BEGAN < LONGEST_SECONDS:
    time.sleep(random.uniform(0.5, 4))
    if len(ebb(f"status {NAME}")["members"]) == len(HOSTS) - len(LEAVERS):
        break
    FAULTS[random.choice(sys.argv[1:])]()
say("no more faults")
for filled in FILLED:
    Path(f"/run/{filled}/filler").unlink()
ebb(f"wait {NAME} --timeout 4m")
assert not (mismatches := ebb(f"compare {NAME}")["mismatches"]), mismatches
for shard in ebb(f"shards {NAME}"):
    assert len({it["zone"] for it in shard["replicas"] if it["full"]}) == 3, shard
say("every shard has three equal replicas in three zones")
