#!/usr/bin/env python3
# Expected to fail
"""After any `UNCERTAIN`, a gateway refuses the part of a redis-py pipeline that hasn't started (docs/client-details.md).

A pool sends 100 INCRs while the members are frozen, stands still until they are back, and sends one more before it reads any
reply. The refusals fit in its socket, so only its silence speaks, and the last INCR runs. With --control it doesn't stand still.
"""

from harness import *
from rebuilds import as_library

HEAD, END, PAUSES = [("INCR", "count")] * 100, [("INCR", "count")], "--control" not in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, members = lab.json("endpoint", "db")["url"], list(lab.members())
    client = Client(lab.url, 10)
    link = as_library(lab, client.seed, "redis-py")
    assert link.call("AUTH", "proxy", client.password) == link.call("SET", "count", 0) == "OK"
    lab.ebb("chaos", "freeze", *members)
    link.send(HEAD + END * (not PAUSES))
    time.sleep(7)
    lab.ebb("chaos", "thaw", *members)
    client.insist([("SET", "other", 0)], time.monotonic() + 20)
    link.send(END * PAUSES)
    *head, end = (link.read() for _ in HEAD + END)
    lab.figure = f"the last two replies were {str(head[-1])[:20]} and {str(end)[:20]}"
    lab.expect(isinstance(head[-1], Refusal), "the pipeline is refused")
    lab.expect(isinstance(end, Refusal), "nothing runs after a refusal in its pipeline")
