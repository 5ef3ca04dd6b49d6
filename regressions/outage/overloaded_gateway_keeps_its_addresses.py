#!/usr/bin/env python3
"""A gateway that stays overloaded must hand an address on by itself, once, and that address's writes must count once and in order.

Default redis-py sends pipelines of `INCR` from one address. Another address then floods the same gateway with reads, while the others
are idle. Within 60 s the two must be at different gateways, and `ebb clients --by-address` must show that.

--control floods another gateway, and nobody may move.
"""

import redis
from addresses import all_gateways, flood, gateway_of
from harness import *


def count():
    client = redis.RedisCluster.from_url(url)
    while not stop.wait(0.01):
        pipeline = client.pipeline()
        for _ in range(5):
            pipeline.incr("count")
        replies.extend(pipeline.execute(raise_on_error=False))


def placement():
    return {row["address"]: row for row in lab.json("clients", "db", "--by-address")}


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url, is_control = lab.json("endpoint", "db")["url"], "--control" in sys.argv
    assert lab.until(lambda: len(all_gateways(url)) == 5, 20)
    first = gateway_of("127.0.0.1", url)
    homes = {source: gateway_of(source, url) for source in (f"127.0.1.{n}" for n in range(1, 20))}
    neighbour = next(source for source, gateway in homes.items() if (gateway == first) != is_control)

    replies, stop = [], threading.Event()
    (counter := threading.Thread(target=count, daemon=True)).start()
    with flood(neighbour, homes[neighbour], url, 1000):
        began = time.monotonic()
        has_moved = lab.until(lambda: gateway_of("127.0.0.1", url) != first, 25 if is_control else 60, 0.5)
        lab.expect(bool(has_moved) != is_control, "the address is handed on only if it shares an overloaded gateway")
        lab.figure, home = f"the wait ended after {time.monotonic() - began:.0f} s", gateway_of("127.0.0.1", url)
        has_arrived = lambda it: it["servedAt"] == [it["belongsAt"]] == [f"{home[0]}:{home[1]}"]
        lab.expect(lab.until(lambda: has_arrived(placement()["127.0.0.1"]), 30), "its client has followed")
        lab.say(lab.ebb("clients", "db", "--by-address").stdout)
        lab.expect(gateway_of(neighbour, url) == homes[neighbour], "the heavier address has stayed")
    lab.expect(counter.is_alive(), "the client ran throughout")
    stop.set()
    counter.join()
    lab.expect(replies == list(range(1, len(replies) + 1)), "every INCR counted once, and in order")
