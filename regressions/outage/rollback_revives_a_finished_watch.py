#!/usr/bin/env python3
"""A watch that ended with its EXEC stops nobody. After a rollback only "those that were open when the members went back" count as
lost, and only at a host's gateway (docs/client-details.md, Lost watches).

A cluster of $EBB_0_6_0 is upgraded, with a local gateway of this build. One redis-py client watches a key at a host's gateway, while
another runs a transaction on that slot at the local one. The watcher then finishes. Three seconds later the upgrade is rolled back.
New connections at the local gateway must be able to run transactions on that slot. With --control there is no rollback.
"""

import harness
import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster

NEW, OLD = EBB, os.environ["EBB_0_6_0"]


def transact() -> str:
    with redis.Redis(*gateway.address, password=gateway.password) as client:
        try:
            client.pipeline().incr("{tag}:count").execute()
            return "ran"
        except redis.RedisError as error:
            lab.say(str(error))
            return "refused"


def move(*words: str) -> None:
    lab.ebb("upgrade", *words)
    lab.ebb("wait", "--all", "--timeout", "90s")
    time.sleep(5)


with Lab() as lab:
    harness.EBB = OLD
    small_cluster(lab)
    gateway = OwnGateway(lab, make_token(lab, "app"), program=NEW).start()
    move("--to", NEW, "--soak", "0s")
    with redis.RedisCluster.from_url(lab.url).pipeline(transaction=True) as watcher:
        watcher.watch("{tag}:watched")
        assert transact() == "ran"
        watcher.multi()
        assert watcher.set("{tag}:watched", 1).execute()
    time.sleep(3)
    if "--control" not in sys.argv:
        move("--rollback")
    outcomes = [transact() for _ in range(4)]
    lab.expect(set(outcomes) == {"ran"}, "no transaction is refused")
    lab.figure = str(outcomes)
