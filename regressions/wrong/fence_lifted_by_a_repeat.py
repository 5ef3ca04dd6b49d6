#!/usr/bin/env python3
"""A pipeline keeps each key's order, and nothing in it runs behind a refusal on which clients resend (docs/guarantees.md).

There is no fault. A connection to a member's own port has had MOVED for 257 lone commands on different slots. It then sends
one pipeline: a GET of another node's key, and then `SET k n` and `INCR total` in turn, both of this node. As any cluster
client does, it then sends what got MOVED again, in order. With --control it has had 200 MOVEDs.
"""

import sys
import time
import urllib.parse

from harness import Lab, Link, Refusal, free_ports, slot

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    time.sleep(3)
    shards = lab.json("shards", "db")
    owner = lambda key: next(it["primary"] for it in shards if it["slots"][0] <= slot(key) <= it["slots"][1])
    here = owner("k")
    host, port = lab.get("pods")[here]["address"].rsplit(":", 1)
    link = Link((host, int(port)), url.password, 10)
    others = list({slot(key): key for n in range(2000) if owner(key := f"other:{n}") != here}.values())
    for _ in range(50):
        link.call("PING")
    for key in others[: 200 if "--control" in sys.argv else 257]:
        assert link.call("GET", key).startswith("MOVED")
    pipeline = [("GET", others[-1])]
    for n in range(1, 1001):
        pipeline += [("SET", "k", n), ("INCR", "{k}total")]
    link.send(pipeline)
    replies = [link.read() for _ in pipeline]
    moved = [at for at, reply in enumerate(replies) if isinstance(reply, Refusal)]
    for at in moved:
        host, port = replies[at].split()[2].rsplit(":", 1)
        target = link if owner(pipeline[at][1]) == here else Link((host, int(port)), url.password)
        while isinstance(reply := target.call(*pipeline[at]), Refusal):
            assert reply.startswith("MOVED"), reply
    last = int(link.call("GET", "k"))
    lab.figure = f"{len(moved)} of {len(pipeline)} commands got MOVED, and k ends as {last} where its last SET was 1000"
    lab.expect(last == 1000, "the key ends with the pipeline's last value")
