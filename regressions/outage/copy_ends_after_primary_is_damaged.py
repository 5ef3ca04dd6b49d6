#!/usr/bin/env python3
"""A shard must go on from a copy that has arrived whole, even if its primary has found damage meanwhile.

Two of a shard's disks come back empty. While they are refilled, a bit flips on the third, in a part of a table that has
been sent already, and a client reads it. The copies end and pass their checksums, so the shard must serve every key again.

--control flips no bit.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20, drainRate="4MiB")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(30, prefix="{one}")
    keys = list(lab.filled)
    files = lambda kind, name="*": list(lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.{kind}"))
    assert lab.until(lambda: len(files("table")) >= 3, 20), "no flush came"
    time.sleep(1)
    last, *lost = sorted({path.parent.parent.name.split(".")[0] for path in files("table")})
    table = max(files("table", last), key=lambda path: path.stat().st_size)
    lab.ebb("chaos", "wipe", *lost)
    assert lab.until(lambda: any(path.stat().st_size > 8 * MIB for path in files("part")), 40), "no copy began"
    start = table.read_bytes()[:100_000]
    key = next(key for key in keys if value_of(key, 8192) in start)
    if "--control" not in sys.argv:
        at = start.index(value_of(key, 8192)) + 100
        spoil_table(table, at, nearby=True)
    Client(lab.url, 1).insist([("GET", key)], time.monotonic() + 1)
    time.sleep(1)
    if not lab.converges(60):
        lab.say(
            "".join(
                line
                for log in lab.home.glob("hosts/*/pods/db-*/log")
                for line in log.open()
                if "copied shard" in line and " in " in line and "ms" not in line or "found damage" in line
            )
        )
        lab.say("ebb recover db --dry-run\n" + lab.ebb("recover", "db", "--dry-run", check=False).stdout)
    seen = Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 5)
    sound = sum(got == value_of(key, 8192) for key, got in zip(keys, seen))
    lab.figure = f"{sound} of the shard's {len(keys)} keys read back"
    lab.expect(sound == len(keys), "every key reads back")
