#!/usr/bin/env python3
"""Giving up one bad block must not leave the rest of its shard on a single disk.

A bit flips in the same key on all three replicas, and `ebb recover` gives that key up. As soon as the command has returned and
the shard serves, the disk of the recovery's source is lost. The two other disks had every other key, and nothing happened to them.
Ten writes are acknowledged in between.

--control loses that disk just before `ebb recover` instead. --three has three zones, and no later writes.
"""

import re

from harness import *

with Lab() as lab:
    signal.alarm(240)
    zones = "abc" if "--three" in sys.argv else "abcde"
    lab.ebb("up", "--hosts", ",".join(f"{zone}=1" for zone in zones))
    lab.create(members=len(zones), coordinators=len(zones), shards=20)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(200, prefix="{one}", size=65536)
    victim, *others = lab.filled
    value = value_of(victim, 65536)

    def has_value(path):
        try:
            return value[:64] in path.read_bytes()
        except FileNotFoundError:
            return False

    tables = lambda: [path for path in lab.home.glob("hosts/*/volumes/*/data/*.table") if has_value(path)]
    assert lab.until(lambda: len({path.parent for path in tables()}) == 3, 70, 1), "no flush came"
    time.sleep(3)
    for path in tables():
        at = path.read_bytes().index(value[:64]) + 100
        spoil_table(path, at)
    Client(lab.url, 10).insist([("GET", victim)], time.monotonic() + 5)
    shown = lambda: re.search(
        r"copy on (db-\d+).*are deleted", lab.ebb("recover", "db", "--dry-run", check=False).stdout
    )
    source = lab.until(shown, 30, 1)[1]
    if "--control" in sys.argv:
        lab.ebb("chaos", "wipe", source)
        time.sleep(8)
        lab.until(shown, 30, 1)

    def recover():
        lab.ebb("recover", "db", "--dry-run", check=False)
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")

    recover()
    client = Client(lab.url, 10)
    assert lab.until(lambda: client.call("GET", victim) is None, 20, 0.01), "the key wasn't given up"
    later = [f"{{one}}later:{number}" for number in range(0 if "--three" in sys.argv else 10)]
    assert client.insist([("SET", key, "x") for key in later], time.monotonic() + 20) == ["OK"] * len(later)
    lab.say(str([it["replicas"] for it in lab.json("shards", "db") if it["slots"][0] <= slot("one") <= it["slots"][1]]))
    if "--control" not in sys.argv:
        lab.ebb("chaos", "wipe", source)
        lab.say(f"{source} has lost its disk")
    for _ in range(3):
        if lab.converges(20):
            break
        recover()
    seen = Client(lab.url, 20).insist([("GET", key) for key in others[::10]], time.monotonic() + 10)
    kind = lambda key, got: "sound" if got == value_of(key, 65536) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, others[::10], seen)))
    kept = Client(lab.url, 20).insist([("GET", key) for key in later], time.monotonic() + 5).count(b"x")
    lab.figure = (
        f"every tenth other key: {seen}; {kept} of {len(later)} writes that were acknowledged after the recovery"
    )
    lab.expect(kept == len(later), "the later writes read back")
    lab.expect(set(seen) == {"sound"}, "every other key reads back")
