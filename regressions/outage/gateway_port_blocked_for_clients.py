#!/usr/bin/env python3
"""A firewall keeps clients from one host's gateway, which is otherwise well. A cluster client must be able to write
every key within 20 s, as it can when that gateway is frozen.

With --control the port stays open.
"""

from links import *

with Lab() as lab:
    far = FarHost(lab)
    far.filter(f"ip daddr {FAR} tcp dport {far.gateway.port} reject with tcp reset", "output")
    client = Client(lab.url)
    alone = lambda: sum(client.call("SET", key, 1) != "OK" for key in far.keys)
    lab.expect(lab.until(lambda: alone() == 0, 20), "every key can be written")
    lab.figure = f"{alone()} of {len(far.keys)} keys can't be written"
    run("nft flush ruleset")
