#!/usr/bin/env python3
""" "If you change a selector or a label, members move off the hosts that no longer match" (docs/planning.md, Host pools).

A host loses its label under a hold, and `ebb cancel` keeps the cluster there. The selector is then dropped, and the cluster
converges. Later a person applies a new selector, which that host doesn't match. The cluster must leave it.

--control drops the selector without the cancel.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.ebb("label", *lab.get("hosts"), "pool=gold")
    spec = {"members": 3, "coordinators": 3, "shards": 16}
    lab.create(**spec, hostSelector={"pool": "gold"})
    lab.load(4)
    host = lab.get("volumes")["db-1"]["host"]
    lab.ebb("label", host, "pool-", "--hold", "1h")
    assert lab.until(lambda: "`ebb cancel db` keeps them" in lab.complaints(), 40, 0.5), "the hold never began"
    if "--control" not in sys.argv:
        lab.ebb("cancel", "db")
        time.sleep(8)
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec)).stdout)
    assert lab.converges(40, 3)
    assert lab.get("volumes")["db-1"]["host"] == host
    lab.ebb("label", *(set(lab.get("hosts")) - {host}), "disk=ssd")
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, hostSelector={"disk": "ssd"})).stdout)
    lab.converges(25, 3)
    hosts = sorted(it["host"] for it in lab.get("volumes").values())
    lab.figure = f"the members are on {hosts}, and {host} doesn't match the selector"
    lab.expect(host not in hosts, "the cluster leaves the host that doesn't match")
