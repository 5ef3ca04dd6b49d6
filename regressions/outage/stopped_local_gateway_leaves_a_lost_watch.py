#!/usr/bin/env python3
"""A transaction is refused only for a watch whose connection was cut, moved or closed under it, or whose gateway died
(docs/client-details.md, Lost watches). SIGTERM ends a local gateway in good order (docs/local-gateway.md, Running).

An application's machine is stopped as in any deployment: default redis-py ends a WATCH/EXEC, closes, and its `ebb gateway` gets
SIGTERM and exits 0. No watch is open. New redis-py clients on other machines, at another local gateway and at the hosts',
must then be able to run a transaction on that key, with a WATCH or without. With --control the SIGTERM comes a second later.
"""

import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster


def increment(url: str, key: str, watches: bool = True) -> str:
    began, client = time.monotonic(), redis.RedisCluster.from_url(url)
    try:
        with client.pipeline(transaction=True) as pipe:
            if watches:
                pipe.watch(key)
                pipe.multi()
            pipe.incr(key)
            pipe.execute()
        return "ran"
    except redis.RedisError as error:
        lab.say(f"after {time.monotonic() - began:.1f} s: {error}")
        return "refused"
    finally:
        client.close()


with Lab() as lab:
    small_cluster(lab)
    token, outcomes = make_token(lab, "app"), collections.Counter()
    stays = OwnGateway(lab, token, 6379).start()
    time.sleep(3)
    for turn in range(4):
        leaves, key = OwnGateway(lab, token, 6380 + turn).start(), f"stock:{turn}"
        assert increment(leaves.url, key) == "ran"
        time.sleep(1 if "--control" in sys.argv else 0.02)
        leaves.process.terminate()
        assert leaves.process.wait(30) == 0
        time.sleep(1)
        for name, url in [("another local gateway", stays.url), ("a host's gateway", lab.url)]:
            outcomes[f"{increment(url, key, turn < 2)} at {name}"] += 1
    lab.expect(all(it.startswith("ran") for it in outcomes), "no transaction is refused")
    lab.figure = str(dict(outcomes))
