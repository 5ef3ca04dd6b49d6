#!/usr/bin/env python3
"""A scan returns every key that exists from its start to its end, or it fails with an error (docs/clients.md).

There is no fault. redis-rs's async cluster connection sends each page of `scan()` to a random node of its map. This does
on the wire what that library does. With --control every page goes to the endpoint.
"""

import random
import sys
import urllib.parse

from harness import Lab, Link, Refusal, free_ports


def connect(address):
    link = Link(address, url.password, 30)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs")
    return link


def scan(nodes):
    keys, cursor = set(), 0
    while cursor != b"0":
        reply = random.choice(nodes).call("SCAN", cursor)
        if isinstance(reply, Refusal):
            return None
        cursor = reply[0]
        keys.update(reply[1])
    return len(keys)


with Lab() as lab:
    lab.ebb("up", "--ports", free_ports(60))
    lab.create(members=15)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1)
    url = urllib.parse.urlparse(lab.url)
    seed = connect((url.hostname, url.port))
    shown = {(node[0].decode(), node[1]) for row in seed.call("CLUSTER", "SLOTS") for node in row[2:]}
    nodes = [seed] if "--control" in sys.argv else [connect(address) for address in shown]
    counts = [scan(nodes) for _ in range(20)]
    lab.figure = f"{counts.count(0)} of 20 scans of {len(lab.filled)} keys gave no key and no error"
    lab.expect(all(count in (None, len(lab.filled)) for count in counts), "each scan has every key, or an error")
