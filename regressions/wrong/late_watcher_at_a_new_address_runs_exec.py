#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`.

A watcher's connection is reset, and another client raises its key. A stranger's transaction on that slot is refused. 62 s later
the watcher returns from another address. With --control it returns after 2 s.
The figure counts the refusals of ten further machines, which have never watched anything.
"""

# Expected to fail: a lost watch stops other addresses' transactions for only a minute after its first refusal.
from harness import *
from watchers import Watchers, end, runs


def runs_from(machine: int, *command: object) -> bool:
    connect = socket.create_connection
    socket.create_connection = lambda *words: connect(*words, source_address=(f"127.0.0.{machine}", 0))
    link = watchers.connect()
    socket.create_connection = connect
    return runs(link, *command)


with Lab() as lab:
    watchers = Watchers(lab)
    watcher = watchers.connect("stock")
    watchers.client.call("INCRBY", "stock", 50)
    end(watcher, by_reset=True)
    time.sleep(1)
    assert not runs_from(5, "SET", "{stock}other", 1)
    time.sleep(2 if "--control" in sys.argv else 62)
    lab.expect(not runs_from(6, "SET", "stock", 0), "the watcher's transaction doesn't run")
    jobs = [runs_from(machine, "SET", "{stock}other", job) for machine in range(10, 20) for job in range(3)]
    lab.figure = f"{jobs.count(False)} of {len(jobs)} transactions of other machines were refused"
