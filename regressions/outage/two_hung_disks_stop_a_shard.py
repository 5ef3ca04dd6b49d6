#!/usr/bin/env python3
"""The disks of two members in different zones hang during a growth. Every shard must take writes within 20 s, those with
two replicas on them too. With `--control` only one hangs.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=24, members=6, shards=32, drainRate="4MiB")
    shards = lab.json("shards", "db")
    pairs = collections.Counter(tuple(sorted(it["member"] for it in shard["replicas"])[:2]) for shard in shards)
    hung = pairs.most_common(1)[0][0][: 1 if "--control" in sys.argv else 2]
    keys = list({slot(f"k{n}") // 512: f"k{n}" for n in range(1000)}.values())
    lab.scale(10)
    lab.ebb("chaos", "slow", *hung, "--disk", "1h")
    # Members take a moment to learn of a slowdown.
    time.sleep(1)
    began, took = time.monotonic(), {}

    def write(key):
        if Client(lab.url).insist([("SET", key, 1)], began + 20) == ["OK"]:
            took[key] = time.monotonic() - began

    threads = [threading.Thread(target=write, args=[key]) for key in keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    stuck = [slot(key) // 512 for key in keys if took.get(key, 99) > 20]
    lab.figure = f"shards {stuck} took no write, and the rest did within {max(took.values()):.1f} s"
    lab.expect(not stuck, f"every shard takes a write, though the disks of {hung} hang")
    lab.ebb("chaos", "heal")
    # A sync that has begun takes its full time.
    lab.ebb("chaos", "kill", *hung)
    lab.converges(60, 10)
