#!/usr/bin/env python3
"""The power fails, and on each replica the block that its log was writing reads as zeros afterwards. So does that of each coordinator's
log. That is the block with the last trailer, where the next sync goes too. The mirrors, which have no sync, are empty.

Every write that was acknowledged earlier must read back.

--last-frame zeroes the block with the last frame of each member's log instead. The writes must then read back, or the shard must wait.
--control only empties the mirrors.
"""

import re

from harness import *


def spoil(log, is_trailer=True):
    data = log.read_bytes()
    headers = [at.start() for at in re.finditer(b"\xebBL", data) if any(data[at.start() + 4 :][:4]) != is_trailer]
    last = max(headers, key=lambda at: (int.from_bytes(data[at + 8 : at + 16], "little"), at))
    with log.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), last // 4096 * 4096)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    lab.url, members, keys = lab.json("endpoint", "db")["url"], list(lab.members()), []
    client, logs = Client(lab.url, 10), list(lab.home.glob("hosts/*/volumes/*/data/*.log"))
    end = lambda log: len(log.read_bytes().rstrip(b"\0"))
    while len(keys) < 200 or (min(end(log) % 4096 for log in logs) < 2500 and len(keys) < 400):
        keys.append(f"key:{len(keys)}")
        assert client.insist([("SET", keys[-1], "saved")], time.monotonic() + 10) == ["OK"]
    lab.ebb("chaos", "down", *members)
    for log in logs:
        os.truncate(log.with_suffix(".mirror"), 0)
        if "--control" not in sys.argv:
            spoil(log, "--last-frame" not in sys.argv)
            spoil(log.parent.parent / "coordinator" / "log")
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *members)
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    lab.show()
    seen, status = Client(lab.url, 1).insist([("GET", key) for key in keys], time.monotonic() + 2), lab.status()
    lab.figure = (
        f"{seen.count(None)} of {len(keys)} writes are gone, and status says {status['state']}, {status['safety']}"
    )
    lab.expect(None not in seen, "no acknowledged write is silently gone")
    lab.expect(set(seen) == {b"saved"} or "--last-frame" in sys.argv, "every write reads back")
