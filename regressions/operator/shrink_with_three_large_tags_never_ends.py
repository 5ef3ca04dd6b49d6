#!/usr/bin/env python3
"""Three hash tags each hold 45% of a volume. Fifteen members in three zones are asked to shrink to six, so some member would need two.

The request must be refused whole, or the cluster must converge or roll back. With --control each tag holds 30%.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=15, coordinators=3, shards=64, volumeSize="60MiB")
    lab.url, shards, used = lab.json("endpoint", "db")["url"], lab.json("shards", "db"), set()
    for tag in (f"{{tenant{n}}}" for n in range(999)):
        shard = next(it for it in shards if it["slots"][0] <= slot(tag) <= it["slots"][1])
        if len(used) < 9 and not used & (holders := {replica["member"] for replica in shard["replicas"]}):
            used |= holders
            assert lab.fill(18 if "--control" in sys.argv else 27, tag) == 0
    assert len(used) == 9
    time.sleep(5)
    lab.ebb("wait", "db", "--timeout", "30s")
    done = lab.ebb("scale", "db", "--members", 6, check=False)
    lab.say(f"scale exits {done.returncode}\n{done.stdout}{done.stderr}")
    waited = lab.ebb("wait", "db", "--timeout", "75s", check=False)
    lab.show()
    lab.figure = (
        f"scale exited {done.returncode} and wait {waited.returncode}, with {len(lab.get('volumes'))} volumes left"
    )
    lab.expect(waited.returncode != 4, "it is refused, converges or rolls back")
