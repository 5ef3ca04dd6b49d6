#!/usr/bin/env python3
"""The tables of an earlier release must open whole, and be written again with parity, unasked.

The earlier release fills a cluster and is stopped. Once this one has rewritten every table, a page of each is zeroed, on all
three replicas. Every key must still read back.

--control zeroes nothing.
"""

import contextlib

import harness
from harness import *

harness.EBB = os.environ["EBB_OLD"]
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(100)
    lab.ebb("down")
    tables = lambda: list(lab.home.glob("hosts/*/volumes/*/data/*.table"))

    def is_outdated(path):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            return b"ebbtbl" not in os.pread(file.fileno(), 62, max(0, path.stat().st_size - 62))

    def read_back():
        keys = list(lab.filled)
        for lot in (keys[at : at + 500] for at in range(0, len(keys), 500)):
            seen = Client(lab.url, 10).insist([("GET", key) for key in lot], time.monotonic() + 20)
            lab.expect(seen == [value_of(key, 8192) for key in lot], "every key reads back")

    outdated = sum(map(is_outdated, tables()))
    assert outdated, "nothing was flushed"
    harness.EBB = EBB
    lab.ebb("up", "--convert")
    lab.url = lab.json("endpoint", "db")["url"]
    read_back()
    lab.expect(lab.until(lambda: not any(map(is_outdated, tables())), 60), "every table is written again")
    lab.ebb("down")
    for path in [] if "--control" in sys.argv else tables():
        with path.open("r+b") as file:
            file.write(bytes(4096))
    lab.ebb("up")
    read_back()
    lab.converges(30)
    lab.figure = f"{outdated} tables were outdated"
