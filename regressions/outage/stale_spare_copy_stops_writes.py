#!/usr/bin/env python3
"""When a member dies, a stand-in takes its place at once (H5, docs/health.md).

A cluster with a backup has grown from 3 members to 6, in three zones. A minute later, one new member dies.
The cap on copies stands for larger shards. With --control there is no backup.
"""

from harness import *


def turn_logs_over():
    for _ in range(60):
        Client(lab.url, 10).insist([("SET", f"pad:{n}", bytes(16384)) for n in range(128)], time.monotonic() + 10)


with Lab() as lab:
    (lab.root / "backup").mkdir()
    spec = {} if "--control" in sys.argv else {"backup": {"to": f"file://{lab.root}/backup"}}
    lab.start("--hosts", "a=2,b=2,c=2", mib=100, members=3, coordinators=3, shards=24, **spec)
    turn_logs_over()
    lab.scale(6)
    lab.converges(30)
    time.sleep(35)
    turn_logs_over()
    time.sleep(5)
    turn_logs_over()
    lab.scale(6, "--drain-rate", "1MiB")
    time.sleep(3)
    lab.ebb("chaos", "down", "db-4")
    began = time.monotonic()
    Client(lab.url).insist([("SET", f"key:{n}", 1) for n in range(300)], began + 50)
    took = time.monotonic() - began
    lab.expect(took < 5, "every shard takes writes within 5 s")
    lab.figure = f"the last shard took a write after {took:.1f} s"
    lab.ebb("chaos", "heal")
