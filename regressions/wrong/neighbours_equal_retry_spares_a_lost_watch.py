#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`.

A watcher's connection is reset, and another client raises its key. A neighbour at its address then tries the very transaction
that the watcher will send, on a new connection each time, until that runs or 15 s have passed. The key is raised again, and
the watcher returns. With --control the neighbour's transaction differs.
"""

# Expected to fail: a lost watch refuses equal transactions only until there have been more of them than lost watches.
from harness import *
from watchers import Watchers, end, runs

with Lab() as lab:
    watchers = Watchers(lab)
    watcher = watchers.connect("stock")
    watchers.client.call("INCRBY", "stock", 50)
    end(watcher, by_reset=True)
    time.sleep(1)
    value, began = int("--control" in sys.argv), time.monotonic()
    has_run = lab.until(lambda: runs(watchers.connect(), "SET", "stock", value), 15, 0.5)
    lab.figure = (
        f"the neighbour {'ran after' if has_run else 'was refused for all of'} {time.monotonic() - began:.0f} s"
    )
    watchers.client.call("INCRBY", "stock", 50)
    lab.expect(not runs(watchers.connect(), "SET", "stock", 0), "the watcher's transaction doesn't run")
