#!/usr/bin/env python3
"""A member's crash only delays requests, even while one replica is odd.

One member has a changed row in each of its shards. A leaver is sidelined, so its shards are repaired. As soon as it has returned to
break the first tie, it crashes, and is back a second later with its disk. After `ebb compare`, every shard must still serve.
With --control it doesn't crash.
"""
# Expected to fail: the bug is open.

from heavy import *
from odd import make_odd

VALUE = b"balance of account 7: 1000"


def holders():
    return {it["id"]: sorted(one["member"] for one in it["replicas"] if one["full"]) for it in lab.json("shards", "db")}


def refusing():
    replies = {}
    finish(together(len(keys), lambda n: replies.update({n: Client(lab.url, 8).call("SET", f"{{{keys[n]}}}w", 1)})))
    return sorted(number for number, reply in replies.items() if reply != "OK")


with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=3,b=2,c=2")
    lab.create(members=7, coordinators=3, shards=24)
    lab.load(200)
    [slow], sets = lab.scale(6, "--dry-run", "--force"), holders().values()
    odd = max(sorted(set(lab.members()) - {slow}), key=lambda member: sum({member, slow} <= set(it) for it in sets))
    ranges = [shard["slots"] for shard in lab.json("shards", "db")]
    keys = [next(key for n in range(99999) if first <= slot(key := f"balance{n}") <= last) for first, last in ranges]
    Client(lab.url).insist([("SET", key, VALUE + key.encode()) for key in keys], time.monotonic() + 20)
    Client(lab.url).insist([("SET", f"{{{key}}}next", "x" * 2000) for key in keys], time.monotonic() + 20)
    time.sleep(1)
    make_odd(lab, odd, VALUE)
    time.sleep(2)
    lab.converges(30)

    lab.ebb("chaos", "slow", slow, "--disk", "120ms")
    assert lab.until(lambda: not lab.shards_of(slow), 30, 0.5), "it was not sidelined"
    lab.scale(6, "--force")
    lab.say(f"{odd} is odd, and {slow} breaks ties in {lab.until(lambda: lab.shards_of(slow), 30)}")
    before = holders()
    if not CONTROL:
        lab.ebb("chaos", "kill", slow)
    time.sleep(10)
    lab.ebb("chaos", "heal")
    lab.say({shard: f"{before[shard]} became {now}" for shard, now in holders().items() if now != before[shard]})
    lab.say(lab.ebb("compare", "db", check=False).stdout)
    time.sleep(20)
    refused = refusing()
    lab.show()
    lab.expect(not refused, f"every shard serves 30 s later, with all members up: {refused} refuse")
    lab.figure = f"{len(refused)} of 24 shards refuse requests"
    for writer in lab.writers:
        writer.stop.set()
    lab.writers = []
