#!/usr/bin/env python3
"""A member whose log is waiting for room must start again while its disk is still full.

Another program fills each disk, and deletions use up the room that the logs had set aside. Then the members are killed. Once there is room
again, every other key must read back.

--damage also zeroes a block of each log's first segment. --control sends no deletions.
"""

from harness import *

own_mounts()
with Lab() as lab:
    for zone in "abc":
        lab.disk(f"{zone}-1", 300)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    lab.url, members = lab.json("endpoint", "db")["url"], list(lab.members())
    lab.fill(0.1, prefix="k" * 1000, size=32)
    junk = [lab.home / f"hosts/{zone}-1/volumes/junk" for zone in "abc"]
    # A member that sees little room begins new segments, which the first round lets it finish.
    for left in [2 * MIB, 0]:
        for path in junk:
            with path.open("ab") as file:
                os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(path).free - left)
        time.sleep(3 if left else 0)
    keys, client = list(lab.filled), Client(lab.url, 3)
    while "--control" not in sys.argv and client.call("DEL", keys.pop()) == 1:
        pass
    lab.ebb("chaos", "down", *members)
    for log in lab.home.glob("hosts/*/volumes/*/data/*01.log") if "--damage" in sys.argv else []:
        with log.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), 16384)
    lab.ebb("chaos", "revive", *members)
    time.sleep(5)
    stopped = [name for name in members if "cannot open the volume's data" in lab.ebb("logs", name).stdout]
    lab.figure = f"members that can't open their volumes: {stopped}"
    lab.expect(not stopped, "every member starts")
    for path in junk:
        path.unlink()
    lab.converges(30)
    seen = Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 10)
    lab.expect(seen == [value_of(key, 32) for key in keys], f"the other {len(keys)} keys read back")
