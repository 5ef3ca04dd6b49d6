#!/usr/bin/env python3
"""A token of `ONCE` takes room only until soon after its window (docs/clients.md).

Eighty writes under `ONCE` each return a value of 4 MiB. Within 90 s of their window's end, the tables must have given back most of
their 320 MiB. With --control the writes have no tokens.
"""

from heavy import *

WINDOW, KEYS = 60, [f"key:{number}" for number in range(4)]

with Lab() as lab:
    signal.alarm(280)
    small_cluster(lab, shards=16, onceWindow=f"{WINDOW}s")
    link = proxy(lab)
    store(link, [("SET", key, os.urandom(4 * MIB)) for key in KEYS])
    for number, key in enumerate(KEYS * 20):
        store(link, [(*(() if CONTROL else ("ONCE", key, number)), "GETEX", key, "EX", 9999)])
    time.sleep(WINDOW)
    tables, began = lambda: files_mib(lab, "a-1").get(".table", 0), time.monotonic()
    lab.expect(lab.until(lambda: tables() < 100, 90, 1), "the tokens' room comes back")
    lab.figure = f"{tables()} MiB of tables, {time.monotonic() - began:.0f} s after the window"
