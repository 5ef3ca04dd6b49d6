#!/usr/bin/env python3
"""With redis-py's default settings, a write takes effect once through a crash (docs/clients.md). No gateway dies.

Each caller sends pipelines of a GET and an INCR on different slots, while all members crash and
come back 7 s later. Each key is new, so each INCR must give 1. Needs the `redis` package.
With --control both keys have one hash tag, so that no node's part of a pipeline is a single command.
"""

import functools
import multiprocessing
import operator
import sys
import time

import redis
from harness import Lab, free_ports

control = "--control" in sys.argv
CALLERS = 12


def caller(url, number, stop, out):
    """Every key is new and is raised once, so every INCR must give 1."""
    client, calls, errors, wrong = redis.RedisCluster.from_url(url), 0, 0, []
    while not stop.is_set():
        calls += 1
        order = f"{{{number}:{calls}}}" if control else f"{number}:{calls}"
        try:
            replies = client.pipeline().get(f"{order}:price").incr(f"{order}:count").execute()
            wrong += [(order, replies)] * (replies != [None, 1])
        except redis.RedisError:
            errors += 1
    out.put((calls, errors, wrong))


with Lab() as lab:
    lab.ebb("up", "--ports", free_ports(60))
    lab.create(members=15)
    url = lab.json("endpoint", "db")["url"]
    members = list(lab.members())
    stop, out = multiprocessing.Event(), multiprocessing.Queue()
    for number in range(CALLERS):
        multiprocessing.Process(target=caller, args=(url, number, stop, out), daemon=True).start()
    try:
        for _ in range(10):
            time.sleep(2)
            lab.ebb("chaos", "down", *members)
            time.sleep(7)
            lab.ebb("chaos", "revive", *members)
            lab.converges(40, 15)
        time.sleep(2)
    finally:
        stop.set()
    calls, errors, wrong = zip(*[out.get(timeout=30) for _ in range(CALLERS)])
    wrong = functools.reduce(operator.iadd, wrong, [])
    lab.figure = f"of {sum(calls)} pipelines {sum(errors)} raised an error, and {len(wrong)} succeeded with a write applied twice"
    lab.expect(not wrong, f"no write took effect twice {wrong[:4] or ''}")
