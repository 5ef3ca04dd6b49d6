#!/usr/bin/env python3
"""A transaction may use 96 MiB of collections, 80 MiB of them from the disk, and its time "is enough for some 100,000 keys or
commands" (docs/clients.md and docs/collections.md, Limits).

A tenant has 220 hashes of 280 KB, which are in tables. One transaction asks each for its `HLEN`, and then for one small field.
That is 440 commands on 62 MB, which 0.6.0 answers in under a second. With --control each `HGET` comes before its `HLEN`.
"""

from heavy import *

COUNT, SIZE = int(os.environ.get("COUNT", 220)), int(os.environ.get("SIZE", 280_000))
HASHES = [f"{{tenant}}:{n}" for n in range(COUNT)]
ORDER = -1 if CONTROL else 1

with Lab() as lab:
    small_cluster(lab, shards=1)
    link = proxy(lab)
    for key in HASHES:
        store(link, [("HSET", key, "owner", "ann", "blob", os.urandom(SIZE))])
    for number in range(12):
        store(link, [("SET", f"other{number}", os.urandom(7_000_000))])
    time.sleep(2)
    commands, outcomes = [one for key in HASHES for one in [("HLEN", key), ("HGET", key, "owner")][::ORDER]], []
    for _ in range(3):
        began, reply = time.monotonic(), transaction(link, commands)
        outcomes.append(f"{kind_of(reply)[:24]} in {time.monotonic() - began:.1f} s")
        lab.expect(reply == [2, b"ann"][::ORDER] * COUNT, outcomes[-1])
    lab.figure = "; ".join(outcomes)
