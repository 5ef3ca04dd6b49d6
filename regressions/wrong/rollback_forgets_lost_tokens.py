#!/usr/bin/env python3
"""Tokens that `ebb recover` gave up must stay refused for a `onceWindow`, also if an upgrade is rolled back (docs/runbook.md).

In an unfinalized upgrade from the last release, a block with tokens goes bad on every replica, and `ebb recover` gives it up.
The upgrade is then rolled back, and clients repeat their `ONCE ... INCR`. None may run again.

--control doesn't roll back.
"""

import harness
from harness import *

with Lab() as lab:
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, shards=1, coordinators=3)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all")
    harness.EBB = EBB
    client = Client(lab.json("endpoint", "db")["url"], 10)
    insist = lambda commands: client.insist(commands, time.monotonic() + 10)
    payments, marker = [("ONCE", "sum", n, "INCR", "sum") for n in range(500)], value_of("marker", 64)

    def flush():
        for _ in range(5):
            insist([("SET", "ballast", b"x" * 60_000)] * 100)

    # This token's kept reply shows where the slot's tokens lie.
    insist([("SET", "{sum}m", marker), ("ONCE", "{sum}m", "m", "GETDEL", "{sum}m"), *payments])
    flush()
    tables = lambda: [it for it in lab.home.glob("hosts/*/volumes/*/data/*.table") if marker in it.read_bytes()]
    assert lab.until(lambda: len(tables()) == 3, 50, 0.5), "no flush came"
    assert insist([("ONCE", "sum", "last", "INCR", "sum")]) == [501]
    time.sleep(1)
    lab.ebb("chaos", "down", *lab.members())
    for path in tables():
        spoil_table(path, path.read_bytes().index(marker))
    lab.ebb("chaos", "heal")
    assert lab.until(lambda: client.batch(payments) and "ebb recover" in lab.complaints(), 40, 0.5)
    lab.say(lab.recovery().stdout)
    lab.converges(30)
    lab.say(f"before: {sum(isinstance(it, Refusal) for it in client.batch(payments))} repeats are refused")
    assert insist([("GET", "sum")]) == [b"501"]

    if "--control" not in sys.argv:
        done = lab.ebb("upgrade", "--rollback", check=False)
        lab.say(f"rollback: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("wait", "--all")
    client.batch(payments)
    [total] = insist([("GET", "sum")])
    lab.figure = f"501 tokens have counted to {total}"
    lab.expect(total == b"501", "no token runs twice")
