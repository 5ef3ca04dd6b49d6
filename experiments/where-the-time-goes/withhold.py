#!/usr/bin/env python3
"""On a host, as root: takes 60% of every processor in mid-drain, as a neighbour would. It begins some seconds after copies
start to arrive, and ends once none has for 10 s.

usage: withhold.py SECONDS HOME...
"""

import os
import sys
import time
from multiprocessing import Process
from pathlib import Path

PERIOD = 0.01
SHARE = 0.6
QUIET = 10


def take(processor: int) -> None:
    os.sched_setaffinity(0, {processor})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        while time.time() % PERIOD < PERIOD * SHARE:
            pass
        time.sleep(PERIOD - time.time() % PERIOD)


def is_receiving(homes: list[Path]) -> bool:
    try:
        return any(any(home.glob("hosts/*/volumes/**/*.part")) for home in homes)
    except FileNotFoundError:
        return False


def main() -> None:
    delay, homes = float(sys.argv[1]), [Path(home) for home in sys.argv[2:]]
    while True:
        while not is_receiving(homes):
            time.sleep(0.3)
        time.sleep(delay)
        takers = [Process(target=take, args=(n,)) for n in os.sched_getaffinity(0)]
        for taker in takers:
            taker.start()
        print(f"{time.time():.1f} began", flush=True)
        seen = time.time()
        while time.time() - seen < QUIET:
            time.sleep(0.5)
            if is_receiving(homes):
                seen = time.time()
        for taker in takers:
            taker.kill()
        print(f"{time.time():.1f} ended", flush=True)


if __name__ == "__main__":
    main()
