#!/usr/bin/env python3
"""A sector that the drive can't read must cost no key, even in a shard's last copy.

One sector goes bad in each table of one member: among the rows, in the parity, or at the very end. The two other members
lose their data.

--control spoils no sector. Needs what `sectors.py` does.
"""

from harness import *
from sectors import SectorDisk

with Lab() as lab:
    disk = SectorDisk(lab, "a-1", "ext4")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=6)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(12)
    keys = list(lab.filled)
    tables = lambda: sorted(disk.top.glob("*/data/*.table"))
    assert lab.until(lambda: len(tables()) >= 3, 70, 1), "no flush came"
    time.sleep(2)
    lab.ebb("chaos", "down", "db-1")
    for number, path in enumerate([] if "--control" in sys.argv else tables()):
        disk.uncache(path)
        disk.spoil(path, [100_000, path.stat().st_size - 10_000, path.stat().st_size - 1][number % 3])
    lab.ebb("chaos", "revive", "db-1")
    # A member that hasn't rejoined can't vouch for its shards. Status may be from before it went, but a write needs it.
    assert lab.fill(0.01, "rejoined", 64) == 0
    volumes = lab.get("volumes")
    lab.ebb("chaos", "down", "db-2", "db-3")
    for name in "db-2", "db-3":
        shutil.rmtree(pathlib.Path(volumes[name]["path"], "data"))
    lab.ebb("chaos", "revive", "db-2", "db-3")
    lab.converges(40)
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 10)
    sound = sum(got == value_of(key, 8192) for key, got in zip(keys, seen))
    lab.figure = f"{sound} of {len(keys)} keys read back, after {lab.ebb('logs', 'db-1').stdout.count('from its parity')} repairs"
    lab.expect(sound == len(keys), "every key reads back")
