#!/usr/bin/env python3
"""One bit flips in a member's `identity` file. It must start again, and the cluster converge, within a minute.

With --control it only restarts.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=1, members=5)
    path = next(pathlib.Path(lab.get("volumes")["db-1"]["path"]).rglob("identity"))
    lab.ebb("chaos", "down", "db-1")
    if "--control" not in sys.argv:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    lab.ebb("chaos", "revive", "db-1")
    lab.converges(60, 5)
    lab.figure = f"db-1 is up: {lab.members()['db-1']['up']}"
