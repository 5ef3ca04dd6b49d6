#!/usr/bin/env python3
"""`ebb recover` must delete only keys that no replica can read (docs/runbook.md, Damaged keys).

One key's block, in a recent table of few keys, is bad on every replica. Two replicas also have bad blocks in the older table, whose keys
db-1 can read. `ebb recover` hears from all three, and exits 0. While the shard is being rewritten, db-1 is down for 3 s.

--control leaves db-1 running.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"], "data") for name, volume in lab.get("volumes").items()}

    def find(name, key):
        for table in folders[name].glob("*.table"):
            if (at := table.read_bytes().find(value_of(key, 8192)[2000:2100])) >= 0:
                return table, at

    lab.fill(12)
    # Each of these takes the shard past the size at which it is flushed.
    for mib, prefix, size in [(16, "padding", 8 * MIB), (28, "recent", 7 * MIB)]:
        lab.fill(mib, prefix, size)
        assert lab.until(lambda: all(find(name, list(lab.filled)[-1]) for name in folders), 60, 1), "no flush came"
    time.sleep(2)
    lab.ebb("down")
    *_, previous, victim = sorted((key for key in lab.filled if key.startswith("recent")), key=slot)
    beside = [key for key in lab.filled if slot(previous) < slot(key) < slot(victim)][:20]
    for name in folders:
        spoil_table(*find(name, victim))
        for table, at in [find(name, key) for key in beside if name != "db-1"]:
            with table.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(4096), at)
            spoil_table(table, at)
    lab.ebb("up")
    Client(lab.url, 10).insist([("GET", victim)], time.monotonic() + 8)
    # Stands in for a shard of real size, whose rewriting takes many seconds.
    lab.ebb("chaos", "slow", *folders, "--link", "50ms")
    lab.say(lab.recovery().stdout)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", "db-1")
        time.sleep(3)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    keys = [key for key in lab.filled if key.startswith("base")]
    seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
    gone = [key for key, got in zip(keys, seen) if got is None]
    lab.figure = (
        f"of {len(beside)} keys that only db-1 could read, {len(set(gone) & set(beside))} are gone ({len(gone)} in all)"
    )
    lab.expect(len(set(gone) & set(beside)) < len(beside) / 4, "they read back, but for a filter's rare false matches")
