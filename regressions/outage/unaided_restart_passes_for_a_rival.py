#!/usr/bin/env python3
"""The coordinators resume after two power cuts, each without a forgotten machine. Then two of them lose their disks, and a person recovers the cluster. The
machine that the second cut killed boots after all.

Its copies are of the cluster's own past, so it must stop no shard. With --control it stays dead.
"""

from backups import *
from outages import forget_awaited

with Lab() as lab:
    signal.alarm(250)
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=3", mib=2, members=10, coordinators=3, shards=12)
    members, hosts = lab.members(), list(lab.get("hosts"))
    writes = [("SET", f"key:{n}", "x") for n in range(300)]
    takes_writes = lambda: set(Client(lab.url).insist(writes, time.monotonic() + 60)) == {"OK"}
    for is_last in False, True:
        lab.ebb("chaos", "heal")
        lab.converges(40)
        members = lab.members()
        dead = lab.status()["coordinators"][0]
        if is_last:
            lab.ebb("pause", "db")  # Or its member would be removed before it could show its copies.
        lab.ebb("chaos", "down", *hosts)
        lab.ebb("chaos", "kill", "all")
        drop_marks(lab.root)
        lab.ebb("up", check=False)
        lab.ebb("chaos", "revive", *(host for host in hosts if host != members[dead]["host"]))
        forget_awaited(lab, members[dead]["host"])
        assert takes_writes()
    assert lab.until(lambda: lab.status()["shards"]["fullyReplicated"] == 12, 30)
    wiped = [name for name in lab.status()["coordinators"] if name != dead][:2]
    for fault in "down", "wipe", "revive":
        lab.ebb("chaos", fault, *wiped)
    time.sleep(5)
    lab.recovery(switched_off=True)
    assert takes_writes()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "heal")
        assert lab.until(lambda: lab.get("pods").get(dead, {}).get("pid"), 20), "its member runs again"
    time.sleep(3)
    lab.ebb("resume", "db")
    lab.converges(30)
    lab.figure = f"the state is {lab.status()['state']}"
