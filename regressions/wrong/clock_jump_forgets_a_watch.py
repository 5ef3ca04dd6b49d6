#!/usr/bin/env python3
"""If a watcher's gateway dies, an `EXEC` within a day aborts or gets `UNCERTAIN not run` (docs/clients.md).

A client watches a key, and all hosts lose power. They return with their files two days older, as they seem to a clock that has jumped.
With --control the files keep their times.
"""

import contextlib

from harness import *
from rebuilds import gateways
from watchers import Watchers, runs


def connect():
    with contextlib.suppress(OSError):
        link = watchers.connect()
        return link.call("SET", "balance", 150) == "OK" and link


with Lab() as lab:
    watchers = Watchers(lab)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    watchers.address = gateways(lab)[0]
    watcher = watchers.connect("balance")
    lab.ebb("chaos", "down", "a-1", "b-1", "c-1")
    if "--control" not in sys.argv:
        for file in lab.home.glob("hosts/*/gateway/**/*"):
            os.utime(file, (time.time() - 2 * 86400,) * 2)
    lab.ebb("chaos", "heal")
    has_run = runs(lab.until(connect, 60), "SET", "balance", 90)
    lab.figure = f"the transaction {'ran' if has_run else 'was stopped'}"
    lab.expect(not has_run, "the transaction doesn't run unwatched")
