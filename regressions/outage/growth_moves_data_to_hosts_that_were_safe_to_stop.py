#!/usr/bin/env python3
"""`ebb maintenance HOST --for 30m`, `ebb wait --hosts HOST`, "then reboot it" (docs/runbook.md). Ebb refuses a maintenance that
takes a third zone or half of a cluster, and "whoever was told that a host is safe to stop may act on that late". Needs kubectl.

Three new, empty hosts are in maintenance to be patched, and are called safe to stop. The old ones are cordoned. Somebody else grows
the cluster, and then the new hosts are switched off. The cluster must go on serving; the growth may wait or be refused. With ZONES=1
nothing is cordoned, and the new hosts are in new zones. With --control nobody grows the cluster.
"""

from operators_tools import *

has_new_zones = os.environ.get("ZONES")
NEW = ["d-1", "e-1", "f-1"] if has_new_zones else ["a-2", "b-2", "c-2"]

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", members=3, coordinators=3, shards=16, mib=4)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1,f=1" if has_new_zones else "a=2,b=2,c=2")
    if not has_new_zones:
        assert kubectl(lab, "cordon", "a-1", "b-1", "c-1").wait() == 0
    lab.ebb("maintenance", *NEW, "--for", "30m")
    lab.ebb("wait", "--hosts", *NEW, "--timeout", "20s")
    if "--control" not in sys.argv:
        size = ["--zones", "a=1,b=1,c=1,d=1,e=1,f=1"] if has_new_zones else ["--members", 6]
        done = lab.ebb("scale", "db", *size, check=False)
        lab.say(f"exit {done.returncode}\n{done.stdout}{done.stderr}")
    time.sleep(8)
    lab.ebb("chaos", "down", *NEW)
    time.sleep(25)
    client, before = Client(lab.url, 2), lab.acked()
    reads = sum(not isinstance(client.call("GET", key), Refusal) for key in list(lab.filled)[:5])
    time.sleep(5)
    writes = lab.acked() - before
    lab.show()
    lab.figure = f"25 s after the hosts went off, {reads} of 5 reads and {writes} writes were served"
    lab.expect(reads == 5 and writes, "the cluster serves")
    lab.ebb("chaos", "revive", *NEW)
    lab.ebb("maintenance", *NEW, "--for", "0s")
    lab.converges(40)
