#!/usr/bin/env python3
"""`ebb recover` must be able to give up a block that is bad on every replica, so that the cluster converges again.

A bit flips in the same key on all three replicas. After the documented recovery the cluster must converge, with every
other key as it was.

--control flips no bit.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8, prefix="{one}")
    victim, *others = lab.filled
    value = value_of(victim, 8192)

    def has_value(path):
        try:
            return value in path.read_bytes()
        except FileNotFoundError:
            return False

    tables = lambda: [path for path in lab.home.glob("hosts/*/volumes/*/data/*.table") if has_value(path)]
    assert lab.until(lambda: len({path.parent for path in tables()}) == 3, 70, 1), "no flush came"
    for path in tables() if "--control" not in sys.argv else []:
        at = path.read_bytes().index(value) + 100
        spoil_table(path, at)
    Client(lab.url, 10).insist([("GET", victim)], time.monotonic() + 5)
    time.sleep(5)
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
    seen = Client(lab.url, 20).insist([("GET", key) for key in others], time.monotonic() + 10)
    lab.expect(seen == [value_of(key, 8192) for key in others], "every other key reads back")
    lab.expect(lab.converges(20), "the cluster converges")
