#!/usr/bin/env python3
"""`ebb recover` must give up the keys that it says it deletes, though a former holder with an old copy is up.

One replica is away while the shard is written. A bit flips in one new value wherever a table or a spill file has it, and
the replica returns.
After `ebb recover`, run four times, the key must be gone and the cluster converge.

--control has that replica return empty.
"""

from harness import *

own_mounts()
with Lab() as lab:
    signal.alarm(200)
    for zone in "abcde":
        lab.disk(f"{zone}-1", 400)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, coordinators=5, shards=20)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1, prefix="{one}old")
    shard = lambda: next(it for it in lab.json("shards", "db") if it["slots"][0] <= slot("one") <= it["slots"][1])
    away = shard()["replicas"][-1]["member"]
    lab.ebb("chaos", "down", away)
    lab.fill(1, prefix="{one}")
    victim = "{one}:0"
    value = value_of(victim, 64)

    def has_value(path):
        try:
            return value in path.read_bytes()
        except FileNotFoundError:
            return False

    tables = lambda: [path for path in lab.home.glob("hosts/*/volumes/*/data/*.table") if has_value(path)]
    low, high = shard()["slots"]
    for _ in range(20):
        if lab.until(lambda: len({path.parent for path in tables()}) >= 3, 1, 0.5):
            break
        for tag in range(60):
            if not low <= slot(str(tag)) <= high:
                lab.fill(0.5, prefix=f"{{{tag}}}")
    time.sleep(1)
    for path in tables():
        data = path.read_bytes()
        spoil_table(path, data.index(value) + 10)
        lab.say(f"flipped a bit on {path.parent.parent.name}")
    Client(lab.url, 10).insist([("GET", victim)], time.monotonic() + 5)
    lab.ebb("chaos", "revive", away)
    if "--control" in sys.argv:
        lab.ebb("chaos", "wipe", away)
    time.sleep(6)
    for _ in range(4):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        if not lab.ebb("wait", "db", "--timeout", "15s", check=False).returncode:
            break
    lab.figure = f"GET gives {str(Client(lab.url, 10).call('GET', victim))[:60]}"
    lab.converges(1)
