#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`.

A client watches a limit, and is reset. A neighbour's jobs watch the balance, until one has got through. The limit changes. The client
then reconnects unnoticed, watches the credit as well, and spends it. With --control the neighbour does nothing.
"""

from harness import *
from watchers import Watchers, end, runs

with Lab() as lab:
    watchers = Watchers(lab)
    end(watchers.connect("{u}limit"), by_reset=True)
    time.sleep(0.2)
    if "--control" not in sys.argv:
        job = lambda: runs(watchers.connect("{u}balance"), "INCR", "{u}balance")
        lab.expect(lab.until(job, 20, 1), "the neighbour gets through")
    watchers.client.call("SET", "{u}limit", 0)
    has_run = runs(watchers.connect("{u}credit"), "DECR", "{u}credit")
    lab.figure = f"the transaction {'ran' if has_run else 'was stopped'}"
    lab.expect(not has_run, "the transaction that lost a watch doesn't run")
