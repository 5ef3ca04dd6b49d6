#!/usr/bin/env python3
"""A repeat of `ONCE` gets the first reply "after any fault" (docs/clients.md, Exactly once). It must never run again.

A payment is made with a token. The block that has the slot's tokens goes bad beyond parity on one replica, and the two others lose
their disks. The balance, in another block, is sound. Status advises `ebb recover`. The client then repeats its payment.

--control spoils a block of another key instead.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, coordinators=5, coordinatorZones=5, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"], "data") for name, volume in lab.get("volumes").items()}
    last, *lost = [it["member"] for it in lab.json("shards", "db")[0]["replicas"]]
    client, key = Client(lab.url, 35), "{acct}:balance"
    pay = lambda: client.insist(
        [("ONCE", key, f"pay-{n}", "INCRBY", key, 100) for n in range(10)], time.monotonic() + 3
    )
    first = pay()
    assert first == list(range(100, 1100, 100)), first
    lab.fill(30, prefix="{acct}")
    assert lab.until(lambda: list(folders[last].glob("*.table")), 70), "no flush came"
    time.sleep(2)
    lab.ebb("chaos", "down", last, *lost)
    table = min(folders[last].glob("*.table"), key=lambda path: path.stat().st_mtime)
    # A slot's tokens lie at its start.
    spoil_table(table, table.read_bytes().index(value_of("{acct}:5", 8192)) + 100 if "--control" in sys.argv else 100)
    lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "revive", last, *lost)
    read = lambda: client.insist([("GET", it) for it in lab.filled], time.monotonic() + 1)
    read()
    lab.say(f"a repeat before the recovery: {client.call('ONCE', key, 'pay-0', 'INCRBY', key, 100)!r}")
    lab.say(f"the balance: {client.call('GET', key)}")
    time.sleep(4)
    lab.show()
    lab.say(lab.recovery().stdout)
    lab.ebb("wait", "db", "--timeout", "30s")
    before, gone = client.call("GET", key), read().count(None)
    assert before == b"1000", before
    again, after = pay(), client.call("GET", key)
    lab.say(f"repeats: {again}")
    lab.figure = (
        f"{gone} keys given up; the balance was {int(before)} after the recovery, and {int(after)} after 10 repeats"
    )
    lab.expect(after == before, "no payment runs twice")
