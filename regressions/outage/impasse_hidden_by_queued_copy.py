#!/usr/bin/env python3
"""Two of a shard's disks are lost, and the repair finds that the third copy has a flipped bit.

The shard then serves around its hole, with no sound copy. For as long as it does, a blocker in `status` must say so, and
none may blame a sound member.

With --control the third disk is lost too, in place of the flipped bit. The shard then waits for `ebb recover`.
"""

from harness import *

CONTROL = "--control" in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(40)
    time.sleep(2)
    last, *lost = [replica["member"] for replica in lab.json("shards", "db")[0]["replicas"]]
    volume = next(it["path"] for it in lab.get("volumes").values() if it["member"] == last)
    spoil_table(max(pathlib.Path(volume, "data").glob("*.table"), key=lambda it: it.stat().st_size), 100_000)
    for fault in ("down", "wipe"):
        lab.ebb("chaos", fault, *lost, *[last] * CONTROL)
    lab.ebb("chaos", "heal")

    told = []
    cause, blamed = ("no full copy", []) if CONTROL else ("is damaged", [last])
    for _ in range(6):
        time.sleep(10)
        blockers = lab.status()["blockers"]
        is_true = lambda it: cause in it["cause"] and "ebb recover" in it["help"] and it["members"] == blamed
        told.append(bool(blockers) and all(map(is_true, blockers)))
        lab.say(str([(it["cause"], it["help"], it["members"]) for it in blockers]))
    lab.expect(lab.status()["shards"]["byCopies"][0] == 1, "the shard still has no sound copy")
    lab.expect(lab.status()["shards"]["writable"] == (0 if CONTROL else 1), "it serves only around a hole")
    lab.expect(all(told), "every status names the cause, and no other")
    lab.figure = f"{sum(told)} of {len(told)} statuses said why the shard waits"
