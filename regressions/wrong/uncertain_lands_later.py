#!/usr/bin/env python3
"""A write that got UNCERTAIN must not overwrite the same client's later, acknowledged write.

The members are paused for 5 s. The client's first writes get UNCERTAIN, and it sends the next ones to another gateway.
With --control it sends them on the same connections.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    urls = [urllib.parse.urlparse(url) for url in lab.json("endpoint", "db", "--all")["urls"][1:]]
    links = [Link((url.hostname, url.port), url.password, 20) for url in urls]
    later = links if "--control" in sys.argv else links[1:] + links[:1]
    lots = [[f"key:{n}:{m}" for m in range(60)] for n in range(len(links))]
    send = lambda links, value: [link.send([("SET", key, value) for key in lot]) for link, lot in zip(links, lots)]
    read = lambda links: {key: link.read() for link, lot in zip(links, lots) for key in lot}
    for link in links:
        link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    overwritten = []
    for _ in range(3):
        for both in (links, later):
            send(both, "old"), read(both)
        lab.ebb("chaos", "freeze", *lab.members())
        send(links, "first")
        first = read(links)
        send(later, "second")
        time.sleep(0.2)
        lab.ebb("chaos", "heal")
        second = read(later)
        lab.converges(30, 3)
        client = Client(urls[0].geturl(), 10)
        overwritten += [
            key
            for key in first
            if first[key].startswith("UNCERTAIN") and second[key] == "OK" and client.call("GET", key) == b"first"
        ]
    lab.figure = f"{len(overwritten)} of {3 * len(first)} acknowledged writes were overwritten by the write before them"
    lab.expect(not overwritten, f"each key has its later value {overwritten[:3] or ''}")
