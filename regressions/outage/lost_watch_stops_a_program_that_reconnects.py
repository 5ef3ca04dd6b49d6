#!/usr/bin/env python3
"""After `UNCERTAIN not run`, a request that is sent again runs (docs/clients.md).

A watcher's connection is reset. Another program at its address never watches, and connects anew for each try of a transaction on that slot.
With --control the watcher has ended its watch.
"""

from harness import *
from watchers import Watchers, end, runs

with Lab() as lab:
    watchers = Watchers(lab)
    watcher = watchers.connect("stock")
    if "--control" in sys.argv:
        watcher.call("UNWATCH")
    end(watcher, by_reset=True)
    time.sleep(0.2)
    began = time.monotonic()
    for job in range(3):
        attempt = lambda job=job: runs(watchers.connect(), "SET", "stock", job)
        lab.expect(lab.until(attempt, 20, 0.5), f"job {job} runs")
    lab.figure = f"three jobs took {time.monotonic() - began:.0f} s"
