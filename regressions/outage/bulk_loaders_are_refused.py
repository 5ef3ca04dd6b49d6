#!/usr/bin/env python3
"""A healthy cluster takes redis-py's pipelines of under 64 MiB for each node (docs/clients.md, Limits), as 02cd9fd did.

There is no fault. 12 processes of default blocking redis-py each send two pipelines of 40 MB to one node: 400 times a GET
and a SET of 100 kB. Needs the `redis` package. With --control there are 2 processes.
"""

import collections
import itertools
import multiprocessing
import sys
import time

import redis
from harness import Lab, free_ports

LOADERS, VALUE = 2 if "--control" in sys.argv else 12, b"x" * 100_000


def load(url, number):
    client, shapes = redis.RedisCluster.from_url(url), []
    for _ in range(2):
        pipeline = client.pipeline().incr(f"{{a}}runs{number}")
        [pipeline.get(f"{{a}}{n % 50}").set(f"{{a}}{n % 50}", VALUE) for n in range(400)]
        kinds = [str(it)[:40] if isinstance(it, Exception) else "ok" for it in pipeline.execute(raise_on_error=False)]
        shapes.append([(kind, len(list(run))) for kind, run in itertools.groupby(kinds)])
    return shapes, int(client.get(f"{{a}}runs{number}") or 0)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url, began, counts = lab.json("endpoint", "db")["url"], time.monotonic(), collections.Counter()
    with multiprocessing.Pool(LOADERS) as pool:
        results = pool.starmap(load, [(url, number) for number in range(LOADERS)])
    for shapes, runs in results:
        lab.say(f"INCR ran {runs} times; {shapes}")
        for kind, count in itertools.chain(*shapes):
            counts[kind] += count
    lab.figure = f"{dict(counts)} in {time.monotonic() - began:.0f} s"
    lab.expect(set(counts) == {"ok"}, "no command is refused")
    lab.expect(all(runs <= 2 for _, runs in results), "no pipeline ran twice")
