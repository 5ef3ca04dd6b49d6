#!/usr/bin/env python3
"""A member that returns must not free its old copy while that has the only sound block (docs/internals/storage.md).

A member is away, and its replica is rebuilt elsewhere. One block then goes bad beyond its parity on all three replicas, where nothing
reads it. The member returns. The key must read back.

With --restart the three are restarted just as it returns. With --read a client has found the damage by then. --control damages only two.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"]) for name, volume in lab.get("volumes").items()}
    full = lambda: [it["member"] for it in lab.json("shards", "db")[0]["replicas"] if it["full"]]
    key, value = "base:300", value_of("base:300", 8192)
    read = lambda seconds: Client(lab.url, 6).insist([("GET", key)], time.monotonic() + seconds)[0]

    def tables(name):
        try:
            return [path for path in folders[name].rglob("*.table") if value in path.read_bytes()]
        except FileNotFoundError:
            return tables(name)

    lab.fill(30)
    assert lab.until(lambda: all(map(tables, full())), 50, 0.5), "no flush came"
    away = full()[0]
    lab.ebb("chaos", "down", away)
    assert lab.until(lambda: len(set(full()) - {away}) == 3, 50, 0.5), "no rebuild came"
    time.sleep(1)
    replicas = full()
    lab.ebb("chaos", "down", *replicas)
    for path in [path for name in replicas[1 if "--control" in sys.argv else 0 :] for path in tables(name)]:
        spoil_table(path, path.read_bytes().index(value) + 100)
    lab.ebb("chaos", "revive", *replicas)
    if "--read" in sys.argv:
        lab.say(f"GET gives {read(8)[:80]}")
    restarted = replicas if "--restart" in sys.argv else []
    if restarted:
        lab.ebb("chaos", "down", *restarted)
    lab.ebb("chaos", "revive", away, *restarted)
    time.sleep(8)

    if (got := read(15)) != value:
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        got = read(10)
    lab.figure = f"GET gives {'its value' if got == value else repr(got)}; files of {away} with it: {len(tables(away))}"
    lab.expect(got == value, "the key reads back")
