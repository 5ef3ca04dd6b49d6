#!/usr/bin/env python3
"""Flipped bits must not lose data of which two sound copies are left, wherever in a table they fall.

Each of a shard's three replicas has one bit flipped, each in another table, and the pods are deleted. The bits are in
the tables' last KiB, so every row is still sound on all three disks, and every whole table on two.

--missing removes those three files instead. --control flips the bits in rows of the same three tables.
"""

from harness import *

with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    names = sorted(lab.members())

    def has(path, key):
        try:
            return value_of(key, 8192) in path.read_bytes()
        except FileNotFoundError:
            return False

    def tables(name, key):
        return [path for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if has(path, key)]

    def write(prefix, count):
        """Writes keys of one shard, and then others until those are in tables."""
        lab.fill(count * 8192 / MIB, prefix=prefix)
        for _ in range(30):
            if lab.until(lambda: all(tables(name, f"{prefix}:{count - 1}") for name in names), 1, 0.5):
                return
            lab.fill(16, prefix="{other}")
        raise RuntimeError("no flush came")

    write("{one}old", 512)
    write("{one}later", 1)
    write("{one}latest", 1)
    keys = [key for key in lab.filled if key.startswith("{one}")]
    lab.ebb("chaos", "down", *names)
    for name, key in zip(names, [keys[0], *keys[-2:]]):
        for path in tables(name, key):
            data = path.read_bytes()
            at = data.index(value_of(key, 8192)) + 100 if "--control" in sys.argv else len(data) - 20
            if "--missing" in sys.argv and "--control" not in sys.argv:
                path.unlink()
                continue
            spoil_table(path, at)
            lab.say(f"{name}: flipped a bit at {at} of {len(data)}, in the table with {key}")
    lab.ebb("chaos", "revive", *names)

    def read():
        seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
        kind = lambda key, got: "sound" if got == value_of(key, 8192) else "gone" if got is None else str(got)[:50]
        return dict(collections.Counter(map(kind, keys, seen)))

    time.sleep(3)
    read()
    if not lab.converges(45):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("delete", "pods", "--all")
        time.sleep(3)
        read()
        lab.converges(15)
    seen = read()
    lab.figure = f"of the shard's {len(keys)} keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
