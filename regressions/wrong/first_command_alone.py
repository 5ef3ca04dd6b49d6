#!/usr/bin/env python3
"""Nothing in a pipeline runs behind a refusal on which clients resend (CLUSTERDOWN).

A sender is held up for 7 s after the first command of its pipeline, and reads nothing before it has sent the second.
Meanwhile one zone of three is down. With --control the two commands arrive together.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    client = Client(lab.json("endpoint", "db")["url"], 20)
    lab.ebb("chaos", "down", "db-3")
    time.sleep(3)
    client.call("GET", "key")
    link = client.link(client.owners.get(slot("key") // 16, client.seed))
    pipeline = [("SET", "key", "first"), ("SET", "key", "second")]
    together = 2 if "--control" in sys.argv else 1
    link.send(pipeline[:together])
    time.sleep(6)
    lab.ebb("chaos", "revive", "db-3")
    lab.converges(30, 3)
    link.send(pipeline[together:])
    replies = [link.read(), link.read()]
    for command, reply in zip(pipeline, replies):
        if reply.startswith(("CLUSTERDOWN", "MOVED")):
            client.call(*command)
    value = client.call("GET", "key")
    lab.figure = f"replies {[reply[:17] for reply in replies]}; after the usual resend the key is {value}"
    lab.expect(not (replies[1] == "OK" and value == b"first"), "the second write is not overwritten by the first")
