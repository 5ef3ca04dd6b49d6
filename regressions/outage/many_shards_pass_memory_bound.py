#!/usr/bin/env python3
# Expected to fail now and then on a busy machine: the bug is partly open.
"""A member needs at most cacheSize plus 256 MiB, which is 320 MiB by default, with any number of shards that a spec may have.

Three members have 16,384 shards, and `ebb bench` writes 300 MiB in values of 1 KiB. `--control` has 64 shards.
"""

import re

from crowds import *


def anonymous_mib(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) // 1024
    except (OSError, TypeError):
        return 0


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=64 if CONTROL else 16384)
    seen = {pid: [0] for pid, name in processes(lab).items() if name.startswith("member")}
    watch = Repeat(lambda: [samples.append(anonymous_mib(pid)) for pid, samples in seen.items()], 0.05)
    lab.ebb("bench", "db", "--data", "300MiB", "--value-size", "1KiB", "--duration", "5s", "--skew", 0)
    finish(watch)
    peaks = sorted(map(max, seen.values()), reverse=True)
    lab.expect(peaks[0] <= 320, "every member stays within 320 MiB")
    lab.figure = f"the members' peaks were {peaks} MiB"
