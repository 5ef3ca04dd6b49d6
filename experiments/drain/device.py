"""Says whose requests a device spent its time on, from a trace. It suits a device that serves one request at a time, as virtual ones do."""

import signal
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

EVENTS = "block:block_bio_queue,block:block_rq_issue,block:block_rq_complete"
TRACE = "/dev/shm/device.trace"


class Request(NamedTuple):
    ended: float
    # The thread's name, and R, W, M for the file system's own blocks, F for a flush or D for a discard.
    kind: str
    seconds: float
    size: int


def record() -> subprocess.Popen:
    return subprocess.Popen(
        ["perf", "record", "-qaBN", "-k", "mono", "-m", "8M", "-e", EVENTS, "-o", TRACE]
    )


def stop(recorder: subprocess.Popen) -> None:
    recorder.send_signal(signal.SIGINT)
    recorder.wait()


def requests() -> Iterator[Request]:
    script = subprocess.Popen(
        ["perf", "script", "-i", TRACE, "-F", "trace:time,event,trace"],
        stdout=subprocess.PIPE,
        text=True,
    )
    owners: dict[str, str] = {}
    issued: dict[str, float] = {}
    free_at = 0.0
    for line in script.stdout or []:
        time, event, _, flags, *rest = line.split()
        at = float(time[:-1])
        if "queue" in event:
            name = rest[3].strip("[]").removeprefix("ebb-").split("/")[0]
            owners[rest[0]] = name
        elif "issue" in event:
            issued[rest[2]] = at
        elif (began := issued.pop(rest[1], None)) is not None:
            kind = "M" if "M" in flags else flags[0]
            owner = "" if kind in "FMD" else owners.pop(rest[1], "?")
            yield Request(
                at, owner + kind, at - max(began, free_at), int(rest[3]) * 512
            )
            free_at = at
    Path(TRACE).unlink()


def totals(served: list[Request]) -> str:
    sums: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0])
    for it in served:
        total = sums[it.kind]
        total[0] += it.seconds
        total[1] += it.size / 1e9
        total[2] += 1e-3
    return "; ".join(
        f"{kind} {seconds:.1f}s {size:.1f}GB {count:.0f}k"
        for kind, (seconds, size, count) in sorted(
            sums.items(), key=lambda it: -it[1][0]
        )
        if seconds >= 0.05
    )
