#!/usr/bin/env python3
# Expected to fail
"""A retired host's gateway hands its clients over, and when every pod is lost they see only a delay (docs/clients.md, docs/runbook.md).

`ebb retire --at-once 1` moves two clusters from three old hosts to three new ones. While the second waits for its turn, its members
are down for 3 s. Once it is safe again, a default redis-py client must be served again. With --control no host is retired.
"""

import redis
from harness import *

OLD, SPEC = ["a-1", "b-1", "c-1"], {"members": 3, "coordinators": 3}


def use():
    while not stop.wait(0.01):
        try:
            client.set("key", "value")
            outcomes["served"] += 1
        except Exception as error:
            outcomes[str(error)[:80]] += 1


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create("alpha", **SPEC)
    lab.create("db", **SPEC)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.url = lab.json("endpoint", "db")["url"]
    seed = Client(lab.url)
    assert lab.until(lambda: len(seed.link(seed.seed).call("CLUSTER", "GATEWAYS")) == 3, 20)
    client, outcomes, stop = redis.RedisCluster.from_url(lab.url), collections.Counter(), threading.Event()
    threading.Thread(target=use, daemon=True).start()

    if "--control" not in sys.argv:
        lab.ebb("retire", *OLD, "--at-once", 1, "--soak", "5m", check=False)
    time.sleep(8)
    members = list(lab.members())
    lab.ebb("chaos", "down", *members)
    time.sleep(3)
    lab.ebb("chaos", "revive", *members)
    assert lab.until(lambda: lab.status()["safety"] == "safe", 30)
    time.sleep(10)

    outcomes.clear()
    time.sleep(40)
    stop.set()
    lab.show()
    lab.figure = f"from 10 to 50 s after the cluster was safe again: {dict(outcomes)}"
    lab.expect(list(outcomes) == ["served"], "the client is served again")
