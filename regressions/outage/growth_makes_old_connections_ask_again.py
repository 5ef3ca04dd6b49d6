#!/usr/bin/env python3
"""docs/client-details.md lets silent holders of watches' notes stop only "a connection's first transaction".

A connection runs one, and the cluster grows onto more hosts. Its next must run while the hosts' gateways are frozen.
With --control the cluster doesn't grow.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=5)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 30)
    link.call("AUTH", "proxy", url.password)

    def transaction():
        link.send([("MULTI",), ("INCR", "count"), ("EXEC",)])
        return [link.read() for _ in range(3)][-1]

    time.sleep(5)
    assert transaction() == [1]
    if "--control" not in sys.argv:
        lab.scale(10)
        lab.converges(60, 10)
    time.sleep(5)
    lab.ebb("chaos", "freeze", *(f"{host}/gateway" for host in lab.get("hosts")))
    reply = transaction()
    lab.ebb("chaos", "heal")
    lab.expect(reply == [2], "the connection's second transaction runs")
    lab.figure = f"it got {reply}"
