#!/usr/bin/env python3
"""A scan returns every key that exists from its start to its end, or fails with an error (docs/clients.md).

A client may send `SCAN 0 MATCH {tag}*` only to the node that its map has for the tag's slot, as go-redis
does by itself. That must hold after the slot's primary has moved, too. And a scan of every node with such a pattern
must be answered by one gateway. Needs the `redis` package. With --control nothing moves, and only the first is checked.
"""

import sys
import time

import redis
from harness import Lab, free_ports

control = "--control" in sys.argv
TAGS, EACH = 200, 5


def scan_tag(client, tag):
    node, cursor, found = client.get_node_from_key(tag), 0, set()
    while True:
        cursors, keys = client.scan(cursor, match=tag + "*", count=1000, target_nodes=node)
        found.update(keys)
        if not (cursor := cursors[node.name]):
            return found


with Lab() as lab:
    lab.ebb("up", "--ports", free_ports(60))
    lab.create(members=10)
    url = lab.json("endpoint", "db")["url"]
    tags = [f"{{user:{n}}}" for n in range(TAGS)]
    client = redis.RedisCluster.from_url(url)
    pipe = client.pipeline()
    for tag in tags:
        for n in range(EACH):
            pipe.set(f"{tag}:{n}", "v")
    pipe.execute()
    lab.expect(all(len(scan_tag(client, tag)) == EACH for tag in tags), "at first each tag's scan has its keys")

    if not control:
        doubled = sum(len(list(client.scan_iter(match=tag + "*", count=1000))) > EACH for tag in tags[:20])
        lab.expect(
            not doubled, f"on a quiet cluster a scan of every node gives each key once ({doubled} of 20 did not)"
        )
        lab.ebb("scale", "db", "--members", 15)
        lab.converges(60, 15)
    time.sleep(3)
    short = [tag for tag in tags if len(scan_tag(client, tag)) < EACH]
    lab.figure = f"{len(short)} of {TAGS} tags' scans missed keys, with no error"
    lab.expect(not short, f"each tag's scan has its keys {short[:3] or ''}")
