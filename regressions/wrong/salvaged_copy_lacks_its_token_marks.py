#!/usr/bin/env python3
"""Tokens that `ebb recover` gave up must stay refused, though its source's disk dies as the first copy arrives (docs/runbook.md).

A block with tokens goes bad on every replica, and `ebb recover` gives it up. The links are slow. Once another member has the
source's files, the source comes back empty, and the person recovers again. No repeated `ONCE ... INCR` may run again.

--control loses that disk 5 s later.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, shards=1, coordinators=3)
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
    pods = {name: pod["pid"] for name, pod in lab.get("pods").items() if pod["role"] == "member"}
    lab.ebb("chaos", "slow", *pods, "--link", "50ms")
    lab.say(said := lab.recovery().stdout)
    source = said.split("from the copy on ")[1].split(",")[0]
    set_aside = lambda: list(lab.home.glob("hosts/*/volumes/*/set-aside/copy-*[0-9]"))
    assert lab.until(lambda: len(set_aside()) > 1, 30, 0.002), "no copy came"
    time.sleep(5 if "--control" in sys.argv else 0)
    os.kill(pods[source], signal.SIGSTOP)
    lab.ebb("chaos", "wipe", source)
    lab.ebb("chaos", "heal")
    if lab.ebb("wait", "db", "--timeout", "12s", check=False).returncode:
        lab.show()
        lab.say(lab.recovery().stdout)
    lab.converges(30)
    assert insist([("GET", "sum")]) == [b"501"]
    client.batch(payments)
    [total] = insist([("GET", "sum")])
    lab.figure = f"501 tokens have counted to {total}"
    lab.expect(total == b"501", "no token runs twice")
