#!/usr/bin/env python3
"""Flipped bits must not lose data of which two sound copies are left, whichever tables they hit.

Each of a shard's three replicas has one bit flipped, each in the value of another key: one in a key of the oldest table,
and one each in a key that was written later and flushed by itself. Every key and every block is still sound on two
disks. All keys must stay readable and the cluster must converge, at least after the documented recovery.

--control flips the three bits in three keys of the oldest table.
"""

from harness import *

with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    names = sorted(lab.members())

    def has(path, key):
        try:
            return value_of(key, 8192) in path.read_bytes()
        except FileNotFoundError:
            return False

    tables = lambda name, key: [
        path for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if has(path, key)
    ]

    def write(prefix, count):
        """Writes keys of one shard, and then others until those are in tables."""
        lab.fill(count * 8192 / MIB, prefix=prefix)
        for _ in range(30):
            if lab.until(lambda: all(tables(name, f"{prefix}:{count - 1}") for name in names), 1, 0.5):
                return
            lab.fill(16, prefix="{other}")
        raise RuntimeError("no flush came")

    write("{one}old", 1024)
    write("{one}later", 1)
    write("{one}latest", 1)
    keys = [key for key in lab.filled if key.startswith("{one}")]
    oldest = tables(names[0], keys[0])[0].read_bytes()
    order = sorted(
        (key for key in keys if value_of(key, 8192)[:32] in oldest),
        key=lambda key: oldest.index(value_of(key, 8192)[:32]),
    )
    victims = [order[0], order[300], order[600]] if "--control" in sys.argv else [order[0], *keys[-2:]]
    for name, key in zip(names, victims):
        for path in tables(name, key):
            data = path.read_bytes()
            at = data.index(value_of(key, 8192)) + 100
            spoil_table(path, at)
            lab.say(f"{name}: flipped a bit in {key}, in a table of {len(data)} bytes")

    def read(keys):
        client = Client(lab.url, 6)
        seen = client.insist([("GET", key) for key in keys], time.monotonic() + 5)
        seen = [client.call("GET", key) if str(got).startswith("MOVED") else got for key, got in zip(keys, seen)]
        return dict(
            collections.Counter(
                "sound" if got == value_of(key, 8192) else "gone" if got is None else str(got)[:70]
                for key, got in zip(keys, seen)
            )
        )

    read(victims)
    time.sleep(5)
    if not lab.converges(45):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("delete", "pods", "--all")
        time.sleep(3)
        lab.converges(15)
    seen = read(keys)
    lab.figure = f"of the shard's {len(keys)} keys: {seen}; sound files of the three: {[len(tables('*', key)) for key in victims]}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
