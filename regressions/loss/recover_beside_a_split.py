#!/usr/bin/env python3
"""`ebb recover` deletes only keys in the slots that it lists, even if the damage is found while shards split (docs/runbook.md).

Some blocks go bad on all three replicas, and others on two. Shards split on slow disks, and a person runs `ebb recover` until the
cluster has converged. SEED chooses the blocks and the moment. --control leaves every block sound on one replica.
"""

import contextlib
import random
import re

from harness import *

chance = random.Random(os.environ.get("SEED", "1"))

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(24)
    keys, members = list(lab.filled), list(lab.members())

    def tables(key):
        try:
            paths = lab.home.glob("hosts/*/volumes/*/data/*.table")
            return [path for path in paths if value_of(key, 8192) in path.read_bytes()]
        except FileNotFoundError:
            return tables(key)

    client, deadline = Client(lab.url, 10), time.monotonic() + 60
    while len({path.parent for path in tables(keys[-1])}) < 3:
        assert time.monotonic() < deadline, "no flush came"
        client.insist([("SET", "other", bytes(MIB))] * 4, deadline)
    # This pushes the keys out of the logs.
    for _ in range(50):
        client.insist([("SET", "other", bytes(MIB))] * 4, deadline)
    lab.ebb("chaos", "down", *members)
    victims = [key for key in chance.sample(keys, 10) if tables(key)]
    for number, key in enumerate(victims):
        folders = sorted({path.parent for path in tables(key)})
        spared = folders[0] if "--control" in sys.argv else chance.choice(folders) if number % 2 else None
        for path in tables(key):
            # A merge may have left an unfinished file.
            with contextlib.suppress(StopIteration):
                if path.parent != spared:
                    spoil_table(path, path.read_bytes().index(value_of(key, 8192)) + 100)
    lab.ebb("chaos", "revive", *members)
    lab.ebb("chaos", "slow", *members, "--disk", f"{chance.choice([1, 30, 100])}ms")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=4, coordinators=3, shards=8))
    time.sleep(chance.uniform(0, 2))

    listed, deadline = set(), time.monotonic() + 90
    while time.monotonic() < deadline:
        seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 4)
        if not any(isinstance(got, str) for got in seen) and lab.status()["converged"]:
            break
        done = lab.recovery("--accept-data-loss", "db", "-o", "json", check=False)
        lab.say(f"{len(lab.json('shards', 'db'))} shards; ebb recover: exit {done.returncode} {done.stderr}")
        for slots in re.findall(r"in slots ([\d,-]+), are deleted", done.stdout):
            for ends in (part.split("-") for part in slots.split(",")):
                listed.update(range(int(ends[0]), int(ends[-1]) + 1))
    gone = [key for key, got in zip(keys, seen) if got is None]
    lab.figure = f"{len(gone)} of {len(keys)} keys are gone, and {len(listed)} slots were listed"
    lab.expect(all(slot(key) in listed for key in gone), "every key that is gone was in a listed slot")
    lab.expect(all(got in (None, value_of(key, 8192)) for key, got in zip(keys, seen)), "all others read back")
    lab.expect("--control" not in sys.argv or not gone, "no key is gone that some replica could read")
    lab.expect(lab.converges(10) and len(lab.json("shards", "db")) == 8, "the shards have split")
