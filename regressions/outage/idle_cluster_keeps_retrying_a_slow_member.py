#!/usr/bin/env python3
"""A cluster in 5 zones has no clients. The packets of one member, which is no coordinator, are held for 480 ms. The config changes.

The change must end within 110 s. With `--control` the cluster has clients.
"""

from harness import *

with Lab() as lab:
    spec = {"members": 7, "shards": 16, "coordinators": 3}
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(**spec)
    if "--control" in sys.argv:
        lab.load(0.1)
    seats = lab.status()["coordinators"]
    lab.ebb("chaos", "slow", [name for name in lab.members() if name not in seats][-1], "--link", "480ms")
    time.sleep(5)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, config={"cacheSize": "33MiB"}))
    lab.converges(110)
    lab.figure = f"{sum(shard['epoch'] for shard in lab.json('shards', 'db'))} epochs, {lab.complaints()}"
    lab.ebb("chaos", "heal")
