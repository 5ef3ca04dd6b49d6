#!/usr/bin/env python3
"""A page of a scan has at most 1,000 keys, also while keys are being written.

One client sends `MSET`s of 5,000 new keys under one hash tag, and another asks for the page that begins at their slot.
`--control` lets each `MSET` finish first.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    client = Client(lab.url)
    writer, scanner = links = [Link(client.seed, client.password, 30) for _ in range(2)]
    assert all(link.call("AUTH", "proxy", client.password) == "OK" for link in links)
    keys, largest = [f"{{p}}{number}" for number in range(5000)], 0
    for _ in range(60):
        writer.send([("MSET", *[word for key in keys for word in (key, "v")])])
        reply = writer.read() if "--control" in sys.argv else None
        largest = max(largest, *(len(scanner.call("SCAN", slot("p") << 38, "COUNT", 1000)[1]) for _ in range(10)))
        assert (reply or writer.read()) == "OK" and writer.call("DEL", *keys) == len(keys)
    lab.expect(largest <= 1000, "no page has over 1,000 keys")
    lab.figure = f"the largest page had {largest} keys"
