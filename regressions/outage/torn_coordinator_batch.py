#!/usr/bin/env python3
"""After a loss of power everywhere, with every disk back and nothing lost that was synced, the cluster must come back by itself.

The power fails during a shrink, while two of five coordinators are syncing one write that holds several records. A disk
may keep any of the sectors of a write that isn't synced. Here it keeps all but the first, which has its old bytes. The script
finds that instant by looking for a frame that has no trailer, and touches only bytes that lie after the last synced record.
Each sync of those two logs takes 30 ms (strace adds that), so that the instant is easy to catch.

--control loses all the sectors of those writes, at the same kind of instant. Needs strace.
"""

import re

from harness import *

SECTOR, HEADER = 512, 36


def unsynced(log):
    """Where each record of a frame that has no trailer yet begins, and where the last ends."""
    data, starts = log.read_bytes(), []
    field = lambda at, size: int.from_bytes(data[at : at + size], "little")
    headers = [found.start() for found in re.finditer(b"\xebBL\x02", data)]
    at = max(headers, key=lambda at: (field(at + 8, 8), -field(at + 4, 4))) + HEADER
    while data[at : at + 4] == b"EbbQ":
        starts.append(at)
        at += 16 + field(at + 4, 4)
    return starts, at


def spans_sectors(log):
    starts, _ = unsynced(log)
    return len(starts) > 1 and starts[0] // SECTOR < starts[-1] // SECTOR


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=16, members=15, shards=512)
    pods = {name: pod for name, pod in lab.get("pods").items() if pod["role"] == "member"}
    launch = {
        name: json.loads((lab.home / "hosts" / pod["host"] / "pods" / name / "launch.json").read_text())
        for name, pod in pods.items()
    }
    voters = [name for name, member in lab.members().items() if member["coordinator"]][-2:]
    files = {name: pathlib.Path(launch[name]["volume"], "coordinator", "log") for name in voters}
    for name in voters:
        lab.children.append(
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-p",
                    str(pods[name]["pid"]),
                    "-P",
                    files[name],
                    "-e",
                    "trace=fdatasync",
                    "-e",
                    "inject=fdatasync:delay_enter=30ms",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
    time.sleep(1)
    lab.scale(10)

    def signal_all(number):
        for name in voters + list(pods):
            os.kill(pods[name]["pid"], number)

    def caught():
        if all(map(spans_sectors, files.values())):
            signal_all(signal.SIGSTOP)
            time.sleep(0.1)
            if all(map(spans_sectors, files.values())):
                return True
            signal_all(signal.SIGCONT)

    assert lab.until(caught, 30, 0.002), "the instant wasn't caught"
    lab.ebb("chaos", "kill", "all")
    for name, log in files.items():
        starts, end = unsynced(log)
        lost = (end if "--control" in sys.argv else (starts[0] // SECTOR + 1) * SECTOR) - starts[0]
        lab.say(
            f"{name} was syncing {len(starts)} records, bytes {starts[0]} to {end}; the first {lost} didn't reach the disk"
        )
        with log.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(lost), starts[0])
    for one in launch.values():
        shutil.rmtree(one["marks"])
    lab.ebb("up")
    converged = lab.converges(60, 10)
    lab.figure = "it came back" if converged else "the database is still down after 60 s"
    if not converged:
        for writer in lab.writers:
            writer.stop.set()
        lab.writers.clear()
