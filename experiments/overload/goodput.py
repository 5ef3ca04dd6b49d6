#!/usr/bin/env python3
"""Finds a cluster's peak for one kind of request, offers it several times that, and then half of it.

    cargo build --release --bin ebb --example flood
    KIND=cold regressions/run experiments/overload/goodput.py

KIND is cold, small, large or scan. TIMES is the overload, and SHARED a number of connections to use in place of a pool.
The cluster gets the processors in CORES, and the load any.
"""

import statistics

from capped import *

KIND, TIMES = os.environ["KIND"], float(os.environ.get("TIMES", "5"))
# The request, the clients that find the peak, and their timeout in milliseconds.
REQUEST, CLIENTS, TIMEOUT = {
    "cold": ("get", 400, 1000),
    "small": ("256", 2000, 1000),
    "large": ("32768", 200, 2000),
    "scan": ("scan", 100, 1000),
}[KIND]
ALL_CORES = os.sched_getaffinity(0)


def flood(*stages: str) -> list[dict]:
    urls = [
        urllib.parse.urlparse(url)
        for url in lab.json("endpoint", "db", "--all")["urls"]
    ]
    connections = (
        "s" + os.environ["SHARED"]
        if "SHARED" in os.environ and stages[0][0] != "x"
        else 15000
    )
    words = [
        urls[0].password,
        ",".join(f"{url.hostname}:{url.port}" for url in urls),
        REQUEST,
        keys,
        TIMEOUT,
    ]
    command = [
        "taskset",
        "-c",
        ",".join(map(str, ALL_CORES)),
        pathlib.Path(EBB).parent / "examples/flood",
    ]
    lines = subprocess.check_output(
        [*command, *map(str, words), str(connections), *stages], text=True
    )
    print(lines, end="", flush=True)
    return [json.loads(line) for line in lines.splitlines()]


def mean(seconds: list[dict], field: str) -> float:
    return statistics.mean(second[field] for second in seconds)


own_mounts()
os.sched_setaffinity(0, map(int, os.environ.get("CORES", "0,1").split(",")))
with Lab() as lab:
    if KIND == "cold":
        disks = CappedDisks(lab, "abc", 1400)
        lab.create(members=3, coordinators=3, config={"cacheSize": "16MiB"})
        disks.cap_memory(256)
    else:
        lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
        lab.create(members=10)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(*{"cold": (600, "base", 3072), "scan": (16, "base", 64)}.get(KIND, (0,)))
    keys = len(lab.filled) or (5000 if KIND == "large" else 1_000_000)
    if KIND == "cold":
        flood("x50:2")
        disks.cap_reads("iops", 500)
    peak = mean(flood(f"x{CLIENTS}:7")[2:], "served")
    lab.load(0)
    seconds = flood(f"{peak / 2:.0f}:2", f"{peak * TIMES:.0f}:12", f"{peak / 2:.0f}:5")
    during, after = seconds[2:14], seconds[14:]
    troubled = [
        at + 1
        for at, it in enumerate(after)
        if it["late"] + it["refused"] + it["unsent"] > peak / 200
    ]
    lab.figure = (
        f"peak {peak:.0f}/s; at {TIMES:g}x, {mean(during, 'served') / peak:.0%} of it in time, "
        f"{mean(during, 'late') / peak / TIMES:.0%} late, refused in {statistics.median(it['refusalP50'] for it in during):.0f} ms; "
        f"normal within {max(troubled, default=0)} s"
    )
    if KIND == "cold":
        disks.cap_reads("iops", 0)
    lab.filled = dict(list(lab.filled.items())[::20])
