#!/usr/bin/env python3
"""Finds a cluster's peak for one kind of request, offers it several times that, and then half of it.

    cargo build --release --bin ebb --example flood
    KIND=cold regressions/run measures/goodput.py

KIND is cold, small, large or scan. TIMES is the overload, and SHARED a number of connections to use in place of a pool.
The cluster gets the processors in CORES, and the load any. With APART set, so do the gateways. With NONE_LATE, it fails if a request times out.
"""

import contextlib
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
PROCESSES = 6 if KIND == "small" else 1
ALL_CORES = os.sched_getaffinity(0)


def flood(*stages: tuple[float, int], is_closed_loop: bool = False) -> list[dict]:
    """A stage is a rate or a number of clients, and its seconds. Counts are summed, and times are the worst."""
    urls = [urllib.parse.urlparse(url) for url in lab.json("endpoint", "db", "--all")["urls"]]
    is_shared = "SHARED" in os.environ and not is_closed_loop
    connections = f"s{int(os.environ['SHARED']) // PROCESSES}" if is_shared else 18000 // PROCESSES
    command = [
        "taskset",
        "-c",
        ",".join(map(str, ALL_CORES)),
        pathlib.Path(EBB).parent / "examples/flood",
    ]
    command += [
        urls[0].password,
        ",".join(f"{url.hostname}:{url.port}" for url in urls),
        REQUEST,
        keys,
        TIMEOUT,
    ]
    command += [
        connections,
        *(f"{'x' * is_closed_loop}{load / PROCESSES:.0f}:{seconds}" for load, seconds in stages),
    ]
    floods = [
        subprocess.Popen(map(str, command), stdout=subprocess.PIPE, start_new_session=True) for _ in range(PROCESSES)
    ]
    lab.children += floods
    seconds = []
    for parts in zip(*(map(json.loads, one.stdout) for one in floods)):
        seconds.append(
            {key: (sum if type(value) is int else max)(it[key] for it in parts) for key, value in parts[0].items()}
        )
        print(json.dumps(seconds[-1]), flush=True)
    return seconds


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
    for pid in filter(str.isdigit, os.listdir("/proc") if "APART" in os.environ else []):
        with contextlib.suppress(OSError):
            words = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if {"gateway", "endpoint"} & set(words) and words[-2].startswith(str(lab.home)):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), ALL_CORES - os.sched_getaffinity(0))
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(*{"cold": (600, "base", 3072), "scan": (16, "base", 64)}.get(KIND, (0,)))
    keys = len(lab.filled) or (5000 if KIND == "large" else 1_000_000)
    if KIND == "cold":
        flood((50, 2), is_closed_loop=True)
        disks.cap_reads("iops", 500)
    peak = mean(flood((CLIENTS, 7), is_closed_loop=True)[2:], "served")
    lab.load(0)
    # A connection's own window opens only as it gets replies.
    seconds = flood(
        (peak / 2, 20 if "SHARED" in os.environ else 2),
        (peak * TIMES, 12),
        (peak / 2, 5),
    )
    during, after = seconds[-17:-5], seconds[-5:]
    troubled = [at + 1 for at, it in enumerate(after) if it["late"] + it["refused"] + it["unsent"] > peak / 200]
    lab.figure = (
        f"peak {peak:.0f}/s; at {TIMES:g}x, {mean(during, 'served') / peak:.0%} of it in time, "
        f"{mean(during, 'late') / peak / TIMES:.0%} late, refused in {statistics.median(it['refusalP50'] for it in during):.0f} ms; "
        f"normal within {max(troubled, default=0)} s"
    )
    if "NONE_LATE" in os.environ:
        lab.expect(not mean(during, "late"), "no request times out")
    if KIND == "cold":
        disks.cap_reads("iops", 0)
    lab.filled = dict(list(lab.filled.items())[::20])
