#!/usr/bin/env python3
"""A member stays within `cacheSize` plus 256 MiB (docs/capacity.md, Memory).

One transaction reads 100 values of 7 MB that are in tables. It may get its replies or an error. With --control it reads five.
"""

from heavy import *

KEYS = [f"{{k}}{number}" for number in range(100)]

with Lab() as lab:
    small_cluster(lab, shards=1)
    link = proxy(lab)
    for key in [*KEYS, *(f"other{number}" for number in range(12))]:
        store(link, [("SET", key, os.urandom(7_000_000))])
    lab.ebb("wait", "db", "--timeout", "60s")
    memory = Memory(lab)
    reply = transaction(link, [("HGET", key, "field") for key in KEYS[: 5 if CONTROL else None]])
    time.sleep(1)
    lab.figure = f"{kind_of(reply)[:40]}; {memory}"
    lab.expect(memory.highest() <= MEMBER_BOUND_MIB, f"every member stays within {MEMBER_BOUND_MIB} MiB")
