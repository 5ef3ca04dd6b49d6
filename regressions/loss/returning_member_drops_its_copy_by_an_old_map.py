#!/usr/bin/env python3
# Expected to fail
"""A view that is seconds old, and hides lost zones, must never destroy the last copy of anything (docs/guarantees.md, 1 and 2).

A member is away, and its replica is rebuilt elsewhere. Then everything stops. Two of the shard's machines never return, and a block of the third
one's table is bad beyond its parity. The first member starts with the rest, and has the only sound copy of that block. The key must read back.

--control starts that member 15 s after the rest, when the map shows the two as lost.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1,f=1,g=1")
    lab.create(members=7, coordinators=7, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"], "data") for name, volume in lab.get("volumes").items()}
    full = lambda: [it["member"] for it in lab.json("shards", "db")[0]["replicas"] if it["full"]]
    key, value = "base:300", value_of("base:300", 8192)

    def tables(name):
        try:
            return [path for path in folders[name].parent.rglob("*.table") if value in path.read_bytes()]
        except FileNotFoundError:
            return tables(name)

    lab.fill(30)
    assert lab.until(lambda: all(map(tables, full())), 50, 0.5), "no flush came"
    away, last, _ = full()
    lab.ebb("chaos", "down", away)
    assert lab.until(lambda: len(set(full()) - {away}) == 3, 50, 0.5), "no rebuild came"
    time.sleep(1)
    dead = set(full()) - {last}
    lab.ebb("chaos", "down", *folders)
    for path in tables(last):
        spoil_table(path, path.read_bytes().index(value) + 100)
    assert tables(away)
    if "--control" in sys.argv:
        lab.ebb("chaos", "revive", *set(folders) - dead - {away})
        time.sleep(15)
    lab.ebb("chaos", "revive", *set(folders) - dead)

    (got,) = Client(lab.url, 6).insist([("GET", key)], time.monotonic() + 30)
    if got != value:
        lab.show()
        done = lab.recovery(give_up=sorted(dead), check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        (got,) = Client(lab.url, 6).insist([("GET", key)], time.monotonic() + 10)
    lab.figure = f"GET gives {'its value' if got == value else repr(got)}; files of {away} with it: {len(tables(away))}"
    lab.expect(got == value, "the key reads back")
