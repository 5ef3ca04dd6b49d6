#!/usr/bin/env python3
"""A client can start from any listed gateway, and finds the other gateways when one dies (docs/clients.md).

This does on the wire what redis-rs's async cluster connection does: after it loses a node, it asks the other nodes of its
map and its URL for a new one. One client starts from each gateway, and then one machine dies. With --control none does.
"""

import sys
import time
import urllib.parse

from harness import Lab, Link, free_ports


def ask(address, *command):
    try:
        link = Link(address, urls[0].password, 10)
        link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs")
        return link.call(*command)
    except OSError:
        return None


def known_from(seed):
    return {seed} | {(node[0].decode(), node[1]) for row in ask(seed, "CLUSTER", "SLOTS") for node in row[2:]}


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1", "--ports", free_ports(30))
    lab.create(members=4, coordinators=3)
    lab.until(lambda: len(lab.json("endpoint", "db", "--all")["urls"]) == 5, 20)
    urls = [urllib.parse.urlparse(url) for url in lab.json("endpoint", "db", "--all")["urls"][1:]]
    clients = [known_from((url.hostname, url.port)) for url in urls]
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", "a-1")
    time.sleep(5)
    lost = sum(all(ask(address, "SET", "k", "v") != "OK" for address in known) for known in clients)
    lab.figure = f"{lost} of {len(clients)} clients know of no gateway that is alive"
    lab.expect(not lost, "each client reaches a gateway")
