#!/usr/bin/env python3
"""A log segment in which the scrub has found a bad sector must not become the log again.

A sector 3 MiB into a running member's segment goes bad. The scrub finds it, and the entries are written again. The file then
waits as a spare, and later writes make it the newest segment, with the sector still bad beyond the log's end. The member
restarts with that file out of the cache. It has lost nothing, so it must start, and keep its disk id.

--control spoils no sector.
"""

from harness import *
from sectors import SectorDisk, run

with Lab() as lab:
    disk = SectorDisk(lab, "a-1", "ext4")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(6)
    name = next(name for name, pod in lab.get("pods").items() if pod["role"] == "member" and pod["host"] == "a-1")
    log = lab.home / "hosts" / "a-1" / "pods" / name / "log"
    newest = lambda: max(disk.top.glob("*/data/*.log"))
    # A new file often gets a removed one's number.
    inode_of = lambda path: run("stat", "--format", "%i born %w", path)
    first, inode = newest(), inode_of(newest())
    if "--control" not in sys.argv:
        disk.spoil(first, 3 * MIB)
        assert lab.until(lambda: "will be written again" in log.read_text(), 40), "the scrub found nothing"
        assert lab.until(lambda: Client(lab.url).call("SET", "k", "v") and not first.exists(), 40, 0.5), (
            "it is still needed"
        )
    before, turn = newest(), 0
    while newest() == before:
        lab.fill(0.5, prefix=f"more{(turn := turn + 1)}")
    is_reused = inode_of(newest()) == inode and bool(os.listdir(disk.bad))
    lab.expect(not is_reused, f"{newest().name} is not the file that failed as {first.name}")
    lab.ebb("chaos", "down", name)
    disk.uncache(newest())
    lab.ebb("chaos", "revive", name)
    has_started = lab.until(lambda: log.read_text().count(" shards in ") > 1, 25, 0.5)
    lab.expect(has_started and "takes a new id" not in log.read_text(), f"{name} starts, with its disk id")
    lab.figure = f"the bad file is reused: {is_reused}; {name} starts: {has_started}"
