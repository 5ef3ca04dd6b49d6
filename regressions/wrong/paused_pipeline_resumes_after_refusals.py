#!/usr/bin/env python3
"""Each reply of a refused pipeline is true, even if its sender pauses, and a transaction runs whole or not at all (docs/clients.md).

Two redis-py connections each send 20,000 INCRs while the members are frozen. Each has stood still meanwhile, and sends its last INCR
before it reads any reply. The second's last two are a transaction, which the pause divides. With --control they don't stand still.
"""

from harness import *
from rebuilds import as_library

COUNT, PAUSES = 20_000, "--control" not in sys.argv
HEADS = {
    "plain": [("INCR", "plain")] * COUNT,
    "whole": [("INCR", "other")] * COUNT + [("MULTI",), ("INCR", "whole")],
}
ENDS = {"plain": [("INCR", "plain")], "whole": [("INCR", "whole"), ("EXEC",)]}

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, members = lab.json("endpoint", "db")["url"], list(lab.members())
    client = Client(lab.url, 10)
    links = {key: as_library(lab, client.seed, "redis-py") for key in HEADS}
    for key, link in links.items():
        assert link.call("AUTH", "proxy", client.password) == link.call("SET", key, 0) == "OK"
    lab.ebb("chaos", "freeze", *members)
    for key, link in links.items():
        link.send(HEADS[key] + ENDS[key] * (not PAUSES))
    time.sleep(7)
    lab.ebb("chaos", "thaw", *members)
    for key, link in links.items():
        link.send(ENDS[key] * PAUSES)
    replies = {key: [link.read() for _ in HEADS[key] + ENDS[key]] for key, link in links.items()}
    plain, whole = map(int, client.insist([("GET", key) for key in HEADS], time.monotonic() + 20))
    ran = sum(isinstance(reply, int) for reply in replies["plain"])
    refused = sum(str(reply).startswith("UNCERTAIN not run") for reply in replies["plain"])
    lab.figure = f"{ran} ran and {refused} were refused, which counted {plain}. The transaction counted {whole}"
    lab.expect(refused and ran <= plain <= COUNT + 1 - refused, "the count agrees with every reply")
    outcome = replies["whole"][-1]
    possible = [2] if outcome == [1, 2] else [0, 2] if isinstance(outcome, Refusal) else []
    lab.expect(whole in possible, f"the transaction, which got {outcome}, ran whole or not at all")
