#!/usr/bin/env python3
"""Collections are refused "until you finalize" (docs/upgrades.md). So once `ebb upgrade --finalize` has returned, no gateway may ask for it.

With --control the home begins on this release. Needs $EBB_PREVIOUS.
"""

import harness
from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    harness.EBB = EBB if control else os.environ["EBB_PREVIOUS"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.ebb("down")
    harness.EBB = EBB
    lab.ebb("up")
    lab.converges(40)
    clients = [Client(url, 20) for url in lab.json("endpoint", "db", "--all")["urls"]]
    if not control:
        lab.ebb("upgrade", "--finalize")
    replies = [client.call("HINCRBY", "hash", "field", 1) for client in clients]
    early = [reply for reply in replies if "--finalize" in str(reply)]
    lab.figure = f"{len(early)} of {len(replies)} requests were told to wait for the finalize"
    lab.expect(not early, "no request is told to wait")
