#!/usr/bin/env python3
"""redis-rs works as a cluster client (docs/clients.md), and a pipeline that worked in the third release still does.

There is no fault. This does on the wire what the blocking client's `cluster_pipe()` does: it sends each node of its map
that node's commands, and only then reads, with no timeout. The pipeline has 12,000 pairs of a SET of 10 kB and a GET,
on 1,000 keys. With --control it has 3,000.
"""

import collections
import sys
import time
import urllib.parse

from harness import Lab, Link, free_ports, slot

PAIRS, VALUE = 3_000 if "--control" in sys.argv else 12_000, b"x" * 10_000


def connect(address):
    link = Link(address, url.password, 40)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs")
    return link


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2", "--ports", free_ports(40))
    lab.create(members=6, coordinators=3)
    time.sleep(2)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    rows = connect((url.hostname, url.port)).call("CLUSTER", "SLOTS")
    owner = {number: (row[2][0].decode(), row[2][1]) for row in rows for number in range(row[0], row[1] + 1)}
    parts = collections.defaultdict(list)
    for key in (f"row:{number % 1000}" for number in range(PAIRS)):
        parts[owner[slot(key)]] += [("SET", key, VALUE), ("GET", key)]
    links, replies = {address: connect(address) for address in parts}, []
    try:
        for address, part in parts.items():
            links[address].send(part)
        replies = [links[address].read() for address, part in parts.items() for _ in part]
    except TimeoutError:
        lab.say("the send has not ended in 40 s")
    lab.figure = f"{len(replies)} of {2 * PAIRS} commands were answered, by a map of {len(parts)} nodes"
    lab.expect(replies == ["OK", VALUE] * PAIRS, "the pipeline ends")
