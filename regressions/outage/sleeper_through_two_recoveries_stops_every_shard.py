#!/usr/bin/env python3
"""A cluster is recovered, and then a member goes away. Two more recoveries follow, each from no coordinator's log. The member returns.

Its copies are of the cluster's own past, so it must stop no shard. With --control it misses only one recovery.
"""

from harness import *


def lose_logs_and_recover(away):
    up = [name for name in members if name not in away]
    lab.ebb("chaos", "down", *up)
    for folder in lab.home.glob("hosts/*/volumes/*/coordinator"):
        for log in folder.glob("log*"):
            log.unlink()
    lab.ebb("chaos", "revive", *up)
    time.sleep(5)
    lab.recovery(give_up=away, switched_off=True)
    assert takes_writes(30)


with Lab() as lab:
    signal.alarm(280)
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=6, coordinators=3, shards=12)
    members, writes = lab.members(), [("SET", f"key:{n}", "x") for n in range(300)]
    takes_writes = lambda limit: set(Client(lab.url).insist(writes, time.monotonic() + limit)) == {"OK"}
    lose_logs_and_recover([])
    lab.converges(30)
    sleeper = next(name for name in members if name not in lab.status()["coordinators"])
    lab.ebb("pause", "db")  # Or it would be removed before it could show its copies.
    lab.ebb("chaos", "down", sleeper)
    for _ in range(1 if "--control" in sys.argv else 2):
        assert lab.until(lambda: not lab.short_without([sleeper]), 30)
        lose_logs_and_recover([sleeper])
    lab.ebb("chaos", "revive", sleeper)
    assert lab.until(lambda: lab.get("pods").get(sleeper, {}).get("pid"), 20), "it runs again"
    time.sleep(3)
    lab.ebb("resume", "db")
    lab.converges(30)
    lab.figure = f"the state is {lab.status()['state']}"
