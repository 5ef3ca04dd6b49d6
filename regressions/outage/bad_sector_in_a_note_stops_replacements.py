#!/usr/bin/env python3
"""One bad sector must not keep a cluster from replacing a dead machine (docs/guarantees.md, 5; docs/internals/storage.md).

The sector of one member's `map-version` becomes unreadable. As on a drive, writing it again would heal it, and the file's twin is sound.
Later another zone's machine dies for good. Its member must be replaced on that zone's spare host, and writes must go on.

--control spoils nothing. --xfs uses XFS. Needs what `sectors.py` does.
"""

from harness import *
from sectors import SectorDisk

with Lab() as lab:
    disk = SectorDisk(lab, "a-1", "xfs" if "--xfs" in sys.argv else "ext4")
    lab.ebb("up", "--hosts", "a=1,b=1,c=2")
    lab.create(members=3, coordinators=3, shards=6, replaceAfter="10s")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1)
    (note,) = disk.top.glob("*/map-version")
    disk.uncache(note)
    if "--control" not in sys.argv:
        disk.spoil(note, 0)
    time.sleep(3)
    lab.converges(20)

    dead = next(it["host"] for it in lab.members().values() if it["zone"] == "c")
    lab.ebb("chaos", "down", dead)
    died = time.monotonic()
    time.sleep(3)
    writes = lab.until(lambda: Client(lab.url).call("SET", "key", "value") == "OK", 90, 0.5)
    lab.figure = (
        f"writes {'go on' if writes else 'are still refused'} {time.monotonic() - died:.0f} s after {dead} died"
    )
    if not lab.expect(writes, "the dead member is replaced, and writes go on"):
        lab.say(lab.ebb("status", "db").stdout)
        is_named = "map-version" in lab.complaints() + lab.ebb("logs", note.parent.name.split(".")[0]).stdout
        lab.figure += f"; status or the member's log names the file: {is_named}"
