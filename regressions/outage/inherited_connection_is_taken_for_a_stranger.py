#!/usr/bin/env python3
"""A connection that leaves its replies unread through an upgrade, and for a minute after, stays open."""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    link, value = Link(Client(lab.url).seed, Client(lab.url).password, 20), value_of("large", MIB)
    link.call("AUTH", "proxy", Client(lab.url).password)
    link.call("SET", "large", value)
    link.send([("GET", "large")] * 20)
    if "--control" not in sys.argv:
        rebuild = lab.root / "rebuild"
        rebuild.write_bytes(pathlib.Path(EBB).read_bytes() + b"again")
        lab.ebb("upgrade", "--to", rebuild)
    time.sleep(75)
    lab.expect([link.read() for _ in range(20)] == [value] * 20, "every reply arrives")
    lab.figure = "20 replies read after 75 s"
