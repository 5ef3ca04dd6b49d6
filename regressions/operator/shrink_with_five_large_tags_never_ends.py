#!/usr/bin/env python3
"""Five hash tags each hold 30% of a volume. Nine members in three zones are asked to shrink to six, so some member would need three.

The request must be refused whole, or the cluster must converge or roll back. With --control there are four tags.
"""

from harness import *

TAGS = 4 if "--control" in sys.argv else 5

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=9, coordinators=3, shards=64, volumeSize="60MiB")
    lab.url, shards, held = lab.json("endpoint", "db")["url"], lab.json("shards", "db"), collections.Counter()
    for tag in (f"{{tenant{n}}}" for n in range(999)):
        shard = next((it for it in shards if it["slots"][0] <= slot(tag) <= it["slots"][1]), None)
        holders = [replica["member"] for replica in shard["replicas"]] if shard else []
        if shard and held.total() < 3 * TAGS and all(held[it] < 2 for it in holders):
            shards.remove(shard)
            held.update(holders)
            assert lab.fill(17.5, tag) == 0
    assert held.total() == 3 * TAGS
    time.sleep(5)
    lab.ebb("wait", "db", "--timeout", "30s")
    done = lab.ebb("scale", "db", "--members", 6, check=False)
    lab.say(f"scale exits {done.returncode}\n{done.stdout}{done.stderr}")
    waited = lab.ebb("wait", "db", "--timeout", "60s", check=False)
    lab.show()
    lab.figure = f"scale exited {done.returncode} and wait {waited.returncode}"
    lab.expect(waited.returncode != 4, "it is refused, converges or rolls back")
