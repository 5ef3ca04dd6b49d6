#!/usr/bin/env python3
# Expected to fail
"""Nothing of a redis-py pipeline runs behind a refusal.

A client sends 20,000 INCRs while the members are frozen, so they are refused. It has stood still meanwhile, and sends the pipeline's last INCR
before it reads any reply. With --control it doesn't stand still.
"""

from harness import *
from rebuilds import as_library

COUNT, PAUSES = 20_000, "--control" not in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, members = lab.json("endpoint", "db")["url"], list(lab.members())
    link = as_library(lab, Client(lab.url).seed, "redis-py")
    assert link.call("AUTH", "proxy", Client(lab.url).password) == link.call("SET", "count", 0) == "OK"
    lab.ebb("chaos", "freeze", *members)
    link.send([("INCR", "count")] * (COUNT - PAUSES))
    time.sleep(7)
    lab.ebb("chaos", "thaw", *members)
    link.send([("INCR", "count")] * PAUSES)
    *head, last = [link.read() for _ in range(COUNT)]
    refused = sum(isinstance(reply, Refusal) for reply in head)
    lab.figure = f"after {refused} refusals, the last got {last}"
    lab.expect(refused and isinstance(last, Refusal), "the last is refused too")
