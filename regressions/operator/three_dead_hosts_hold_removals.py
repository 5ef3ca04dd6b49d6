#!/usr/bin/env python3
"""One host dies in each of three zones, one after another, and every shard is rebuilt. Then the leader of three controllers
is killed, and the cluster is shrunk. No store is lost or old.

Every zone has a ready host, so the cluster must converge. With --control no controller is killed.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", "--controllers", "3", mib=1, members=10, shards=10)
    seats = {lab.members()[name]["host"] for name in lab.status()["coordinators"]}
    for zone in "abc":
        lab.ebb("chaos", "down", next(host for host in (f"{zone}-2", f"{zone}-1") if host not in seats))
        time.sleep(1)
        lab.until(lambda: lab.status()["shards"]["fullyReplicated"] == 10, 30, 0.5)
    lab.say(f"three hosts are down: {lab.status()['shards']}")
    if "--control" not in sys.argv:
        os.kill(next(it["pid"] for it in lab.json("get", "controllers") if it["leader"]), signal.SIGKILL)
        time.sleep(1)
    time.sleep(7)
    lab.say(f"leavers: {lab.scale(5)}")
    held = lab.converges(40, 5)
    lab.figure = f"the ledger ends at { {name: it[-1] for name, it in lab.stages().items()} }"
