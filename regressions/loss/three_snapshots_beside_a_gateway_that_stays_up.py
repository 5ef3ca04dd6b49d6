#!/usr/bin/env python3
"""A cluster's three members stop the instant that they have acknowledged a write, and boot from snapshots that lack it. The gateway that
passed the reply on stays up.

The write is gone, so no read may give the older value. With --control the disks are sound.
"""

# Expected to fail: replies carry no position, so a gateway is no witness.
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    url, members, pods = lab.json("endpoint", "db")["url"], list(lab.members()), lab.get("pods")
    client = Client(url, 10)
    assert client.insist([("SET", "key", "old")], time.monotonic() + 10) == ["OK"]
    time.sleep(3)
    lab.ebb("chaos", "snapshot", *members)
    assert client.insist([("SET", "key", "new")], time.monotonic() + 10) == ["OK"]
    for name in members:
        os.kill(pods[name]["pid"], signal.SIGSTOP)
    lab.ebb("chaos", "down", *members)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "restore", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *members)
    [seen] = Client(url, 1).insist([("GET", "key")], time.monotonic() + 20)
    lab.figure = f"a read gives {seen!r}"
    if "--control" in sys.argv:
        lab.expect(seen == b"new", "the write reads back")
    else:
        lab.expect(isinstance(seen, Refusal), "no read is stale")
