#!/usr/bin/env python3
"""With `ulimit -n 4096` and 3,000 requests a second, one client address opens 4,200 idle connections to each port.

There are three rounds of about 10 s: to all 5 members with the password, to them without it, and to the orchestrator.
The idle connections may be refused or closed. Meanwhile no Ebb process may die, `ebb status` must answer within 5 s and
say that the database is up, and a new client, from another address, must be able to write within 5 s.
With --control there are 200 connections to each port.
"""

from crowds import *

limit_open_files(4096)
with Lab() as lab:
    lab.start("--advertise", own_ip(), members=5)
    members = lambda: member_addresses(lab).values()
    orchestrator = lambda: [address_of((lab.home / "orchestrator" / "address").read_text())]
    figures = []
    for name, addresses, secret in [
        ("members, logged in", members, password(lab)),
        ("members, no password", members, None),
        ("orchestrator", orchestrator, None),
    ]:
        load = bench(lab, "--duration", "30s", "--rate", 3000, "--value-size", "4KiB", "--keys", 20000)
        time.sleep(1)
        before = processes(lab)
        crowd = Crowd(lab, addresses(), 200 if CONTROL else 4200, secret)
        status = Repeat(lambda: (ask(lab, "status", "db") or {}).get("databaseUp"))
        newcomers = Repeat(lambda: newcomer_writes(lab))
        time.sleep(8)
        finish(status, newcomers)
        dead = died(lab, before)
        lab.expect(crowd.leave() and crowd.opened and load.poll() is None, f"{name}: the crowd and the load ran")
        end(load)
        lab.expect(not dead, f"{name}: no process dies {dead or ''}".strip())
        lab.expect(not status.failed, f"{name}: status always answers that the database is up")
        lab.expect(not newcomers.failed, f"{name}: a new client can always write")
        figures.append(f"{name}: {len(dead)} died, {status} statuses and {newcomers} new clients failed")
        if dead:
            lab.say(
                f"last exits: { ({pod['name']: pod['lastExit'] for pod in lab.get('pods').values() if pod['lastExit']}) }"
            )
        lab.converges(12, 5)
    lab.figure = "; ".join(figures)
