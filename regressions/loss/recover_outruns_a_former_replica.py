#!/usr/bin/env python3
"""`ebb recover` says that a damaged key "in the older files on MEMBER keeps its value from there" (docs/runbook.md, Damaged keys).

A member is away, and its replica is rebuilt elsewhere. The same keys then go bad on all three replicas. They were written once, and the first
member returns with them. Its link takes 100 ms. The command names it, so those keys must be kept.
With --control it returns only after the damage has been found.
"""

from harness import *

KEYS, BRIEF = [f"base:{n}" for n in range(2000)], [f"brief:{n}" for n in range(2000)]

with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"], "data") for name, volume in lab.get("volumes").items()}
    full = lambda: [it["member"] for it in lab.json("shards", "db")[0]["replicas"] if it["full"]]
    tables = lambda name: set(folders[name].glob("*.table"))

    def write_and_flush(commands):
        before = {name: tables(name) for name in full()}
        for at in range(0, len(commands), 500):
            assert set(Client(lab.url, 10).insist(commands[at : at + 500], time.monotonic() + 20)) <= {"OK", 1}
        assert lab.until(lambda: all(tables(name) - old for name, old in before.items()), 70), "no flush came"
        time.sleep(3)

    def read():
        seen = Client(lab.url, 6).insist([("GET", key) for key in KEYS], time.monotonic() + 5)
        verdict = lambda key, got: "sound" if got == value_of(key, 1024) else "gone" if got is None else str(got)[:40]
        return dict(collections.Counter(map(verdict, KEYS, seen)))

    write_and_flush([("SET", key, value_of(key, 1024)) for key in KEYS + BRIEF])
    away = next(name for name in full() if name != lab.status()["coordinatorHealth"]["leader"])
    lab.ebb("chaos", "down", away)
    assert lab.until(lambda: len(set(full()) - {away}) == 3, 40, 0.5), "no rebuild came"
    write_and_flush([("SET", key, os.urandom(1024)) for key in BRIEF[:1200]] + [("DEL", key) for key in BRIEF[1200:]])
    assert lab.until(lambda: all(len(tables(name)) == 1 for name in full()), 45), "no merge came"
    present = full()
    lab.ebb("chaos", "down", *present)
    for table in [table for name in present for table in tables(name)]:
        content = table.read_bytes()
        for value in [value_of(f"base:{n}", 1024) for n in range(0, 500, 100)]:
            if value in content:
                spoil_table(table, content.index(value) + 100)
    lab.ebb("chaos", "revive", *(present if "--control" in sys.argv else folders))
    lab.say(f"after the start: {read()}")
    if "--control" in sys.argv:
        lab.ebb("chaos", "revive", away)
        time.sleep(5)
    lab.ebb("chaos", "slow", away, "--link", "100ms")
    time.sleep(10)
    done = lab.recovery()
    lab.say(done.stdout)
    assert f"older files on {away}" in done.stdout, "the command didn't count on that member"
    lab.ebb("chaos", "heal")
    lab.converges(20)
    seen = read()
    time.sleep(10)
    files = sum(value_of("base:100", 1024) in it.read_bytes() for it in folders[away].parent.rglob("*") if it.is_file())
    lab.figure = f"of {len(KEYS)} acknowledged keys: {seen}; files on {away} with one of the values: {files}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
