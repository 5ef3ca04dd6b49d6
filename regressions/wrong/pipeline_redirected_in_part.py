#!/usr/bin/env python3
"""docs/clients.md: "A gateway answers MOVED only to a command that is sent alone. It forwards the others itself".

A client sends one GET to a host's gateway that doesn't own the key, and gets MOVED. Later it sends, in one write, a pipeline
and then a transaction on the same connection. None of their commands may get MOVED.

--control leaves the lone GET out.
"""

import json
import sys
import time
import urllib.parse

from harness import Lab, Link, Refusal, slot

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    time.sleep(2)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    served = lab.home / "hosts" / lab.members()["db-1"]["host"] / "gateway" / "served.json"
    link = Link((url.hostname, json.loads(served.read_text())["clusters"]["db"]["port"]), url.password, 10)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    ranges = [shard["slots"] for shard in lab.json("shards", "db") if shard["primary"] == "db-1"]
    is_here = lambda key: any(first <= slot(key) <= last for first, last in ranges)
    here, away = (next(key for n in range(999) if is_here(key := f"k{n}") == wanted) for wanted in (True, False))
    if "--control" not in sys.argv:
        lab.say(f"alone: {link.call('GET', away)}")
    time.sleep(3)
    replies = []
    for commands in [[("SET", here, 1), ("SET", away, 1), ("GET", here)], [("MULTI",), ("INCR", away), ("EXEC",)]]:
        link.send(commands)
        replies += [link.read() for _ in commands]
    lab.figure = f"the replies were {replies}"
    lab.expect(not any(isinstance(reply, Refusal) for reply in replies), "no pipelined command is redirected")
