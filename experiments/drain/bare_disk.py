#!/usr/bin/env python3
"""What the temporary folder's disk gives, with nothing else on it. Each line has a figure for each second.

usage: bare_disk.py [GIGABYTES TO WRITE]
"""

import mmap
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

MIB = 1 << 20
STREAMS = 8


def device(folder: str) -> list[int]:
    number = os.stat(folder).st_dev
    stat = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")
    return [int(it) for it in stat.read_text().split()]


def timed(name: str, folder: str, works: list[Callable[[], None]]) -> None:
    """Prints the MB read and written in each second, and in all the requests and flushes."""
    children = set()
    first = last = device(folder)
    began = since = time.monotonic()
    for work in works:
        if not (child := os.fork()):
            work()
            os._exit(0)
        children.add(child)
    rates: list[int] = []
    while children:
        time.sleep(0.01)
        children = {it for it in children if not os.waitpid(it, os.WNOHANG)[0]}
        if (now := time.monotonic()) - since >= 1 or not (children or rates):
            disk = device(folder)
            sectors = disk[2] + disk[6] - last[2] - last[6]
            rates.append(round(sectors * 512e-6 / (now - since)))
            last, since = disk, now
    disk, took = device(folder), time.monotonic() - began
    writes, flushes = (round((disk[it] - first[it]) / took) for it in (4, 15))
    print(f"{name}: {took:.1f} s, {writes} w/s, {flushes} f/s, MB/s", *rates)


def streams(
    folder: str, size: int, piece: int, how: str, count: int = STREAMS
) -> list[Callable[[], None]]:
    def stream(number: int) -> None:
        file = os.open(f"{folder}/{number}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        buffer = mmap.mmap(-1, piece)
        buffer.write(os.urandom(piece))
        for offset in range(0, size, piece):
            (os.preadv if how == "read" else os.pwritev)(file, [buffer], offset)
            if how == "sync":
                os.fdatasync(file)

    return [lambda it=it: stream(it) for it in range(count)]  # type: ignore[misc]


def main() -> None:
    size = int(sys.argv[1] if sys.argv[1:] else 16) * 1024 // STREAMS * MIB
    part = min(size, 512 * MIB)
    with tempfile.TemporaryDirectory() as it:
        timed("new 1M", it, streams(it, size, MIB, "write"))
        timed("again 1M", it, streams(it, part, MIB, "write"))
        timed("read 256K", it, streams(it, part, MIB // 4, "read"))
        timed("read 1M", it, streams(it, part, MIB, "read"))
        timed("new logs", it, streams(it, 8 * MIB, MIB, "sync", 90))
        timed("logs 16K", it, streams(it, 8 * MIB, 16 << 10, "sync", 90))
        timed("again 256K", it, streams(it, part, MIB // 4, "write"))
        began = time.monotonic()
    print(f"removal: {time.monotonic() - began:.1f} s")


main()
