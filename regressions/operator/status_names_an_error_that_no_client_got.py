#!/usr/bin/env python3
"""Promise (docs/alerts.md, "EbbClientsFailing"): `ebb status NAME` shows which error the clients get.

One member of three is down, so writes get `UNCERTAIN not run`. No command on keys ever gets `CLUSTERDOWN`, which the table in
docs/clients.md explains differently, so `status` must not name that. The control leaves the member up.
"""

import sys
import time

from harness import Client, Lab

CONTROL = "--control" in sys.argv

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", members=3, coordinators=3, mib=1)
    if not CONTROL:
        lab.ebb("chaos", "down", "db-3")
    client = Client(lab.url, 10)
    client.call("GET", "probe")
    replies, until = set(), time.monotonic() + 20
    while time.monotonic() < until:
        replies.update(reply[:17] for reply in client.batch([("SET", "probe", "x")] * 50))
    line = next(line for line in lab.ebb("status", "db").stdout.splitlines() if line.split()[:1] == ["Clients"])
    lab.figure = f"clients got {sorted(replies)}, and status says {' '.join(line.split()[1:])}"
    lab.expect(
        "CLUSTERDOWN" not in line or any("CLUSTERDOWN" in it for it in replies), "status names only what they got"
    )
    lab.ebb("chaos", "heal")
    lab.converges(40)
