#!/usr/bin/env python3
"""When a hold ends, Ebb "makes its proofs afresh, and only then deletes the volumes" (docs/planning.md).

During the hold, a table is damaged on one replica of each of 8 shards that the leavers had. Each must be mended before the volumes go.

--control damages nothing.
"""

from harness import *


def read(path):
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", members=6, coordinators=3, shards=16, mib=120)
    tables = lambda member: list(lab.home.glob(f"hosts/*/volumes/{member}.*/data/*.table"))
    before = {member: lab.shards_of(member) for member in lab.members()}
    leavers = lab.scale(3, "--hold", "25s")
    assert lab.until(lambda: all("drained" in lab.stages()[leaver] for leaver in leavers), 60, 0.5)
    time.sleep(10)
    moved, values = set().union(*(before[leaver] for leaver in leavers)), []
    for shard in [shard for shard in lab.json("shards", "db") if shard["id"] in moved][:8]:
        first, last = shard["slots"]
        value = value_of(next(key for key in lab.filled if first <= slot(key) <= last), 8192)
        for path in [path for path in tables(shard["replicas"][0]["member"]) if value in read(path)]:
            values.append(value)
            if "--control" not in sys.argv:
                spoil_table(path, read(path).index(value) + 100)
    assert values and len(lab.get("volumes")) == 6, "the hold was over, or no value was in a table"
    lab.converges(60, 3)
    files = [[read(path) for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.*")] for name in lab.members()]
    short = sum(not all(any(value in file for file in volume) for volume in files) for value in values)
    lab.figure = f"{short} of {len(values)} values had under 3 sound copies when the volumes went"
    lab.expect(not short, "3 sound copies exist when the volumes go")
