#!/usr/bin/env python3
"""Bad blocks must not lose keys of which two sound copies are left, in an earlier release's tables either.

02cd9fd writes three tables of one shard on each replica, and is stopped for the upgrade. One block of 4 KiB is zeroed on each replica, each in
another table. Every key and every block is still sound on two disks. All must read back, at least after `ebb recover`.

--control has this release write the tables.
"""

import harness
from harness import *

harness.EBB = EBB if "--control" in sys.argv else os.environ["EBB_OLD"]
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url, names = lab.json("endpoint", "db")["url"], sorted(lab.members())

    def has(path, key):
        try:
            return value_of(key, 512) in path.read_bytes()
        except FileNotFoundError:
            return False

    tables = lambda name, key: [it for it in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if has(it, key)]

    def write(prefix, count):
        """Writes keys of one shard, and then others until those are in tables."""
        lab.fill(count * 512 / MIB, prefix=prefix, size=512)
        for _ in range(30):
            if lab.until(lambda: all(tables(name, f"{prefix}:{count - 1}") for name in names), 1, 0.5):
                return
            lab.fill(16, prefix="{other}")
        raise RuntimeError("no flush came")

    write("{one}old", 2048)
    write("{one}later", 1)
    write("{one}latest", 1)
    lab.ebb("down")
    keys = [key for key in lab.filled if key.startswith("{one}")]
    victims = [keys[0], *keys[-2:]]
    for name, key in zip(names, victims):
        for path in tables(name, key):
            data = path.read_bytes()
            at = data.index(value_of(key, 512)) // 4096 * 4096
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(len(data[at : at + 4096])), at)

    harness.EBB = EBB
    lab.ebb("up", "--convert")
    lab.url = lab.json("endpoint", "db")["url"]

    def read(keys):
        seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
        verdict = lambda key, got: "sound" if got == value_of(key, 512) else "gone" if got is None else str(got)[:70]
        return dict(collections.Counter(map(verdict, keys, seen)))

    lab.say(f"the three keys: {read(victims)}")
    if lab.ebb("wait", "db", "--timeout", "25s", check=False).returncode:
        lab.show()
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.expect("older files on" in done.stdout, "the command says that a value may be out of date")
        lab.ebb("wait", "db", "--timeout", "15s", check=False)
    seen = read(keys)
    lab.figure = f"of the shard's {len(keys)} keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
