#!/usr/bin/env python3
"""The main job's load, with no fault, through gateways that are held to CORES processors. No request may fail or time out.

All of the load comes from one address, so one gateway takes it. The gateways share those processors, and the rest has the others.
RATE is requests a second. With --control nothing is held. This takes a whole machine of 32 cores.
"""

import contextlib

from harness import *

MEMBERS, RATE, CORES = (
    int(os.environ.get(name, default)) for name, default in {"MEMBERS": 90, "RATE": 180_000, "CORES": 4}.items()
)


def hold_gateways() -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[CORES:])
    lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    ours = [line for line in lines if str(lab.root) in line]
    assert sum("internal gateway" in line for line in ours) == MEMBERS
    for line in ours:
        for thread in os.listdir(f"/proc/{line.split()[0]}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores[:CORES] if "internal gateway" in line else cores[CORES:])


with Lab() as lab:
    lab.ebb("up", "--hosts", ",".join(f"{zone}={MEMBERS // 5}" for zone in "abcde"))
    lab.create(members=MEMBERS)
    if "--control" not in sys.argv:
        hold_gateways()
    report = lab.json("bench", "db", "--rate", RATE, "--connections", 300, "--duration", "20s")
    counts = report["counts"]
    lab.expect(counts["reads"] + counts["writes"] >= 0.99 * 20 * RATE, "the whole load is served")
    lab.expect(not any(counts[kind] for kind in ("uncertain", "failed", "retries", "wrong")), f"none fails: {counts}")
    lab.expect(all(it["writes"]["p99Ms"] < 5000 for it in report["windows"]), "writes end within redis-py's wait")
    lab.figure = "; ".join(
        f"writes' {figure} in each 5 s: {[round(it['writes'][figure]) for it in report['windows']]}"
        for figure in ("p50Ms", "p99Ms")
    )
