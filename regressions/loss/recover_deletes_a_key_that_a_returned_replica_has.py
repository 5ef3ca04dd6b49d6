#!/usr/bin/env python3
"""`ebb recover` must delete only keys that no replica can read (docs/runbook.md, Last resort).

A member is away, and its replica is rebuilt elsewhere. The three present replicas flush. Two of them lose their data, and a block of the third's
table goes bad beyond its parity. The first member returns with a sound copy of that block's key, which was written once and never changed.

--control spoils no block.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"], "data") for name, volume in lab.get("volumes").items()}
    full = lambda: [it["member"] for it in lab.json("shards", "db")[0]["replicas"] if it["full"]]
    lab.fill(4)
    away = next(name for name in full() if name != lab.status()["coordinatorHealth"]["leader"])
    last = next(name for name in full() if name != away)
    lab.ebb("chaos", "down", away)
    assert lab.until(lambda: len(set(full()) - {away}) == 3, 40, 0.5), "no rebuild came"
    assert lab.until(lambda: len(list(folders[last].glob("*.table"))) == 1, 60), "no flush came"
    time.sleep(2)
    present = full()
    lab.ebb("chaos", "down", *present)
    (table,) = folders[last].glob("*.table")
    if "--control" not in sys.argv:
        spoil_table(table, table.read_bytes().index(value_of("base:300", 8192)) + 100)
    for name in set(present) - {last}:
        shutil.rmtree(folders[name])
    lab.ebb("chaos", "revive", *folders)

    def read():
        keys = list(lab.filled)
        seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
        verdict = lambda key, got: "sound" if got == value_of(key, 8192) else "gone" if got is None else str(got)[:70]
        return dict(collections.Counter(map(verdict, keys, seen)))

    lab.say(f"after the start: {read()}")
    if lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode:
        lab.show()
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.expect(f"older files on {away}" in done.stdout, "the command says that a value may be out of date")
        lab.ebb("wait", "db", "--timeout", "10s", check=False)
    seen = read()
    aside = [it.name for it in folders[away].parent.glob("set-aside/*")]
    lab.figure = f"of {len(lab.filled)} acknowledged keys: {seen}; {away} has set aside {aside}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
