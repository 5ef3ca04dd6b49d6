#!/usr/bin/env python3
"""The power fails 3 s after a write, before any trailer, mirror or stamp has reached its disk. The block with that write is then zeroed on
all three replicas, so that no log can tell it from a write that was torn. The write must read back, or the shard must wait.

--two fails the power at once, and spares one replica, which returns last. The write must then read back. --control zeroes no frame.
"""

import re

from harness import *

# So long that its frame shares no block with an earlier one, whose loss would show.
KEY = "k" * 3000

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url, members, is_two = lab.json("endpoint", "db")["url"], sorted(lab.members()), "--two" in sys.argv
    for value in ["the first value", "the last value"]:
        stamps = list(lab.home.glob("hosts/*/volumes/*/data/stamp-*"))
        assert Client(lab.url, 10).insist([("SET", KEY, value)], time.monotonic() + 10) == ["OK"]
    time.sleep(0 if is_two else 3)
    lab.ebb("chaos", "down", *members)
    assert stamps
    for earlier in stamps:
        next(earlier.parent.glob("stamp-*")).rename(earlier)
    for member in members:
        [log] = lab.home.glob(f"hosts/*/volumes/{member}*/data/*.log")
        os.truncate(log.with_suffix(".mirror"), 0)
        data, is_spared = log.read_bytes(), "--control" in sys.argv or (is_two and member == members[-1])
        spots = [found.start() for found in re.finditer(b"\xebBL\x02\0\0\0\0", data)]
        with log.open("r+b") as file:
            for at in spots + [data.index(b"the last value")] * (not is_spared):
                os.pwrite(file.fileno(), bytes(4096), at // 4096 * 4096)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *members[:2])
    early = Client(lab.url, 1).insist([("GET", KEY)], time.monotonic() + 6)
    lab.ebb("chaos", "revive", members[2])
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    lab.show()
    seen = Client(lab.url, 1).insist([("GET", KEY)], time.monotonic() + 2)
    lab.figure = f"reads gave {early} and {seen}"
    lab.expect(all(isinstance(it, Refusal) or it == b"the last value" for it in early + seen), "no read is stale")
    lab.expect(seen == [b"the last value"] or not is_spared, "a write that one disk has reads back")
