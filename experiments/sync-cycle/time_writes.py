#!/usr/bin/env python3
"""What writes cost on one machine: time_writes.py EBB MEMBERS FOLDER SECONDS "ARGUMENTS OF ebb bench"..."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

binary, members, folder, seconds, *benches = sys.argv[1:]
home = tempfile.mkdtemp(prefix="ebb-sync-", dir=folder)
command = [binary, "--home", home]


def usage() -> list[float]:
    """Microseconds of the members and of the rest, then the logs' syncs and bytes."""
    sums = [0.0] * 4
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if words[1:2] != ["internal"] or home not in " ".join(words):
                continue
            stat = (process / "stat").read_text().rsplit(")", 1)[1].split()
            sums[words[2] != "member"] += (int(stat[11]) + int(stat[12])) * 1e4
            for task in process.glob("task/*"):
                if (task / "comm").read_text() == "ebb-log\n":
                    io = dict(
                        line.split(": ")
                        for line in (task / "io").read_text().splitlines()
                    )
                    # A small sync writes its frame and its mark.
                    sums[2] += int(io["syscw"]) / 2
                    sums[3] += int(io["wchar"])
        except OSError:
            pass
    return sums


try:
    spec = {"apiVersion": "ebb/v1", "kind": "Cluster", "metadata": {"name": "db"}}
    document = json.dumps({**spec, "spec": {"members": int(members)}})
    for words in (["up"], ["apply", "-f", "-"], ["wait", "db"]):
        subprocess.run(
            command + words, input=document, text=True, capture_output=True, check=True
        )
    for bench in benches:
        words = [
            "bench",
            "db",
            "--mix",
            "set=1",
            "--duration",
            f"{seconds}s",
            "-o",
            "json",
            *bench.split(),
        ]
        load = subprocess.Popen(
            command + words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        time.sleep(2)
        before, began = usage(), time.time()
        time.sleep(int(seconds) - 3)
        after, took = usage(), time.time() - began
        writes = json.loads(load.communicate()[0])["writes"]
        rate = writes["perSecond"]
        member, rest, syncs, logged = (
            (new - old) / took / rate for old, new in zip(before, after)
        )
        print(
            f"{members} members, {bench}: {rate:.0f} writes/s, p50 {writes['p50Ms']:.2f} ms, "
            f"p99 {writes['p99Ms']:.1f} ms; each {member:.0f} + {rest:.0f} us, {syncs:.3f} syncs, "
            f"{logged:.0f} B of log, load exit {load.returncode}",
            flush=True,
        )
finally:
    subprocess.run(command + ["down"], capture_output=True, check=False)
    shutil.rmtree(home, ignore_errors=True)
