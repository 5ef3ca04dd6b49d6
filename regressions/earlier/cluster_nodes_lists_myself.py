#!/usr/bin/env python3
"""A cluster has 9 members and 2 shards, so most members lead none. Each, and the endpoint, is asked for CLUSTER NODES.

Some clients can't load a map without the answering node's own line. So every reply must have exactly one line flagged
`myself`, with the id that CLUSTER MYID gives, and must cover all slots. With --control there are 128 shards.
"""

from crowds import *

with Lab() as lab:
    lab.start(mib=1, members=9, shards=128 if CONTROL else 2)
    addresses, lacking = {**member_addresses(lab), "the endpoint": Client(lab.url).seed}, []
    for name, address in addresses.items():
        link = Link(address, password(lab))
        rows = [line.split() for line in link.call("CLUSTER", "NODES").decode().splitlines()]
        own = [row[0].encode() for row in rows if "myself" in row[2].split(",")]
        if not lab.expect(own == [link.call("CLUSTER", "MYID")], f"{name} lists itself once"):
            lacking.append(name)
        ranges = [word.split("-") for row in rows for word in row[8:]]
        if sum(int(ends[-1]) - int(ends[0]) + 1 for ends in ranges) != 16384:
            lab.expect(False, f"{name} lists all 16,384 slots")
    lab.figure = f"{len(lacking)} of {len(addresses)} replies lack their own line"
