#!/usr/bin/env python3
"""A member that returns must not free its old copy while that has the only sound block (docs/internals/storage.md).

As `returning_member_beside_three_damaged_replicas.py`, but the member is cut off instead of killed, while it is the source of a repair.
One block then goes bad beyond its parity on all three replicas, where nothing reads it. The cut heals. The key must read back.

--control leaves out the repair.
"""

from harness import *

with Lab() as lab:
    signal.alarm(240)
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
    primary = lab.json("shards", "db")[0]["primary"]
    away, emptied = (name for name in full() if name != primary)
    lab.scale(5, "--drain-rate", "1MiB")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "wipe", emptied)
    time.sleep(4)
    lab.ebb("chaos", "partition", away)
    lab.scale(5, "--drain-rate", "100MiB")
    assert lab.until(lambda: len(set(full()) - {away}) == 3, 70, 0.5), "no rebuild came"
    time.sleep(1)
    replicas = full()
    assert tables(away)
    lab.ebb("chaos", "down", *replicas)
    for path in [path for name in replicas for path in tables(name)]:
        spoil_table(path, path.read_bytes().index(value) + 100)
    lab.ebb("chaos", "revive", *replicas)
    lab.ebb("chaos", "heal")
    time.sleep(12)

    if (got := read(15)) != value:
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        got = read(10)
    lab.figure = f"GET gives {'its value' if got == value else repr(got)}; files of {away} with it: {len(tables(away))}"
    lab.expect(got == value, "the key reads back")
