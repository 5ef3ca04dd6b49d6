#!/usr/bin/env python3
"""Calls of redis-py that work on a healthy cluster go on working after `ebb retire`, while every gateway lives.

Each case has a client of its own, which connected before the hosts were retired. --control retires none.
"""

import asyncio

import redis
from harness import *
from redis.backoff import NoBackoff
from redis.retry import Retry

KEYS = [f"key:{n}" for n in range(3000)]
ADVISED = {"retry": Retry(NoBackoff(), 0), "dynamic_startup_nodes": False, "socket_timeout": 15}


def scan_and_read(client):
    return len([client.get(key) for key in client.scan_iter(count=100)]) == len(KEYS)


def advised_transaction(client):
    """Without retries it follows no redirect, which is all that a sealed gateway can give. The next try must count once."""
    count = lambda: client.pipeline(transaction=True).incr("counter").execute()
    try:
        return count() == [1]
    except redis.exceptions.MovedError:
        return count() == [1]


def advised_lone(client):
    return all(client.set(key, "v") for key in KEYS[:50])


def advised_pipeline(client):
    pipeline = client.pipeline()
    [pipeline.set(key, "v") for key in KEYS[:50]]
    return all(pipeline.execute())


def nonatomic(client):
    return client.mget_nonatomic(KEYS) == [b"v"] * len(KEYS) and client.exists(*KEYS) == len(KEYS)


def nonatomic_set(client):
    return all(client.mset_nonatomic(dict.fromkeys(KEYS[:200], "v")))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    redis.RedisCluster.from_url(url).mset_nonatomic(dict.fromkeys(KEYS, "v"))
    cases = [scan_and_read, advised_lone, advised_pipeline, nonatomic, nonatomic_set]
    cases += [advised_transaction] * (redis.VERSION[0] >= 7)
    clients = {
        case: redis.RedisCluster.from_url(url, **(ADVISED if "advised" in case.__name__ else {})) for case in cases
    }
    if "--control" not in sys.argv:
        lab.ebb("retire", *{member["host"] for member in lab.members().values()})
    lab.converges(60)
    time.sleep(3)
    bad = {}
    for case, client in clients.items():
        try:
            outcome = case(client)
        except Exception as error:
            outcome = repr(error)[:120]
        if outcome is not True:
            bad[case.__name__] = outcome
    lab.figure = f"redis-py {redis.__version__}: {bad}"
    lab.expect(not bad, "every call works")
