#!/usr/bin/env python3
"""A sector that stays unreadable, though it is written again, must cost no key in a shard's last copy.

One such sector is in each table of one member: among the rows, in the parity, or at the very end. The two other members
lose their data at the same time. The keys are read once more after the first member has restarted, again as the last copy.

The bug is in journal/bugs/new-table-lands-on-old-bad-sectors.md.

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
    tables = lambda: sorted(disk.top.glob("*/data/*.table"))
    assert lab.until(lambda: len(tables()) >= 3, 70, 1), "no flush came"
    time.sleep(2)
    keys, volumes = list(lab.filled), lab.get("volumes")
    for spoils in "--control" not in sys.argv, False:
        lab.ebb("chaos", "down", "db-1", "db-2", "db-3")
        for number, path in enumerate(tables()):
            disk.uncache(path)
            if spoils:
                size = path.stat().st_size
                disk.spoil(path, [100_000, size - 10_000, size - 1][number % 3], lasting=True)
        for name in "db-2", "db-3":
            shutil.rmtree(pathlib.Path(volumes[name]["path"], "data"))
        lab.ebb("chaos", "revive", "db-1", "db-2", "db-3")
        lab.converges(40)
        seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 10)
        sound = sum(got == value_of(key, 8192) for key, got in zip(keys, seen))
        lab.expect(sound == len(keys), "every key reads back")
    repairs = lab.ebb("logs", "db-1").stdout.count("from its parity")
    lab.figure = f"{sound} of {len(keys)} keys read back, after {repairs} repairs"
