#!/usr/bin/env python3
"""A pipeline of equal INCRs keeps its order, or fails, if another thread of redis-py changes the map while it is routed.

Each client is idle through a rebalance. Its pipeline stands still after three INCRs, and then has one, three or five more. These
leave 0.3 s after the first three. With --control the other thread does nothing meanwhile.
"""

import concurrent.futures
import itertools

import redis
from streams import *

SETTINGS = {"default": {}, "resp2": {"protocol": 2}, "nameless": {"driver_info": None}}


class Stalling(str):
    """A key that holds up its thread when its slot is worked out."""

    def encode(self, *args):
        self.stall()
        return str.encode(self, *args)


def write_slowly(commands, write=redis.cluster.NodeCommands.write):
    write(commands)
    time.sleep(0.3)


def count(case):
    client, key = clients[case], str(case)

    def read_until_moved():
        while "--control" not in sys.argv and client.get_node_from_key(key).name == old:
            client.get(f"other:{random.random()}")

    old, stalling = client.get_node_from_key(key).name, Stalling(key)
    stalling.stall, pipeline = read_until_moved, client.pipeline()
    for each in [key] * 3 + [stalling] * case[1]:
        pipeline.incr(each)
    replies = pipeline.execute(raise_on_error=False)
    return [reply for reply in replies if "UNCERTAIN not run" not in str(reply)], int(client.get(key) or 0)


with Lab() as lab:
    streams = Streams(lab)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    cases = itertools.product(SETTINGS, (1, 3, 5))
    clients = {case: redis.RedisCluster.from_url(streams.url, **SETTINGS[case[0]]) for case in cases}
    lab.ebb("maintenance", streams.host, "--for", "0s")
    streams.await_gateways()
    for case, client in clients.items():
        client.get(str(case))
    lab.ebb("rebalance", "db")
    time.sleep(6)
    redis.cluster.NodeCommands.write = write_slowly
    seen = dict(zip(clients, concurrent.futures.ThreadPoolExecutor(len(clients)).map(count, clients)))
    lab.figure = str({case: counts for case, (counts, _) in seen.items()})
    lab.expect(all(counts == list(range(1, last + 1)) for counts, last in seen.values()), "each counts in its order")
