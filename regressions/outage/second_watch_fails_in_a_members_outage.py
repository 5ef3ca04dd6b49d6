#!/usr/bin/env python3
"""A member's crash or the deletion of every pod "only delays a write" (docs/clients.md, Maps), and a local gateway's `WATCH` waits
for the members "as long as any request waits" (docs/local-gateway.md, Limits), which is 4.5 s for redis-py.

Every member is down for 2 s, three times. Meanwhile four default redis-py clients of one `ebb gateway` each begin a watched
transaction on a key of their own, 20 ms apart. Each must run, as on 0.6.0. With --control there is only one client.
"""

import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster

CLIENTS = 1 if "--control" in sys.argv else 4


def transact(client: redis.RedisCluster, key: str) -> None:
    began = time.monotonic()
    try:
        with client.pipeline(transaction=True) as pipe:
            pipe.watch(key)
            pipe.multi()
            pipe.incr(key)
            pipe.execute()
        outcome = "ran"
    except redis.RedisError as error:
        outcome = str(error)
    outcomes.append(outcome)
    lab.say(f"{key} after {time.monotonic() - began:.1f} s: {outcome}")


with Lab() as lab:
    small_cluster(lab)
    gateway, outcomes, members = OwnGateway(lab, make_token(lab, "app")).start(), [], list(lab.members())
    for turn in range(3):
        time.sleep(4)
        threads = []
        for key in (f"key:{turn}:{number}" for number in range(CLIENTS)):
            (client := redis.RedisCluster.from_url(gateway.url)).get(key)
            threads.append(threading.Thread(target=transact, args=(client, key)))
        lab.ebb("chaos", "down", *members)
        for thread in threads:
            thread.start()
            time.sleep(0.02)
        time.sleep(2 - 0.02 * CLIENTS)
        lab.ebb("chaos", "heal")
        for thread in threads:
            thread.join()
    lab.figure = f"{sum(it != 'ran' for it in outcomes)} of {len(outcomes)} failed"
    lab.expect(set(outcomes) == {"ran"}, "each transaction is only delayed")
