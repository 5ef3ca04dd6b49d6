#!/usr/bin/env python3
"""An outage only delays a request, and the backlog is served once it has ended (docs/clients.md).

One shared connection reads and writes, and goes on while three zones of five are down for 21 s. Once the cluster has
converged again, its requests must be answered within 5 s, as a new connection's are. With --control it only writes.
"""
# Expected to fail: the bug is open.

import random

from heavy import *

RATE, OUTAGE_S, KEYS = 500, 21, 5000

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15)
    lab.url = lab.json("endpoint", "db")["url"]
    link, replies, sent, stop = proxy(lab, timeout=90), [], [0], threading.Event()
    draw, weights = random.Random(1), [1 / rank for rank in range(1, KEYS + 1)]

    def send(_):
        while not stop.is_set():
            keys = [f"key:{number}" for number in draw.choices(range(KEYS), weights, k=RATE // 50)]
            link.send([("SET", key, "x" * 256) if CONTROL or draw.random() < 0.5 else ("GET", key) for key in keys])
            sent[0] += len(keys)
            time.sleep(0.02)

    def read(_):
        while True:
            replies.append(kind_of(link.read()))

    together(1, send)
    together(1, read)
    time.sleep(3)
    lab.ebb("chaos", "down", "b", "c", "d")
    time.sleep(OUTAGE_S)
    lab.ebb("chaos", "heal")
    lab.ebb("wait", "db")
    back, owed = time.monotonic(), sent[0]
    lab.expect(proxy(lab).call("SET", "other", 1) == "OK", "a new connection is served")
    lab.until(lambda: "done" in replies[owed:], 60, 0.05)
    waited = time.monotonic() - back
    stop.set()
    lab.expect(waited < 5, "a new request on the busy connection succeeds soon after the cluster is back")
    lab.figure = f"it waited {waited:.1f} s more; {dict(collections.Counter(replies))}"
