#!/usr/bin/env python3
# Expected to fail
"""`ebb recover` must delete only keys that no replica can read (docs/runbook.md, Last resort).

One member has flushed its log, and the two others haven't. While the cluster is stopped, a block of the first one's table goes bad beyond its
parity. The two others each lose one early entry, of another key, in log and mirror. Both still have the bad block's key, and every later entry.

--control leaves the two logs sound.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"], "data") for name, volume in lab.get("volumes").items()}
    flushed, *others = folders
    lab.fill(1 / 128, prefix="early")
    lab.fill(4)
    tables = lambda: list(folders[flushed].glob("*.table"))
    lab.ebb("chaos", "down", *others)
    assert lab.until(tables, 60), "no flush came"
    lab.ebb("chaos", "revive", *others)
    lab.ebb("wait", "db")
    assert lab.until(lambda: len(tables()) == 1, 20), "the log wasn't trimmed"
    lab.ebb("down")
    victim, early = value_of("base:300", 8192), value_of("early:0", 8192)
    (table,) = lab.home.glob("hosts/*/volumes/*/data/*.table")
    spoil_table(table, table.read_bytes().index(victim) + 100)
    for name in [] if "--control" in sys.argv else others:
        for path in [*folders[name].glob("*.log"), *folders[name].glob("*.mirror")]:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([early[0] ^ 1]), path.read_bytes().index(early))
    lab.ebb("up")

    def read():
        keys = list(lab.filled)
        seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
        verdict = lambda key, got: "sound" if got == value_of(key, 8192) else "gone" if got is None else str(got)[:70]
        return dict(collections.Counter(map(verdict, keys, seen)))

    lab.say(f"after the start: {read()}")
    if lab.ebb("wait", "db", "--timeout", "25s", check=False).returncode:
        lab.show()
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("wait", "db", "--timeout", "15s", check=False)
    seen = read()
    lab.figure = f"of {len(lab.filled)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
