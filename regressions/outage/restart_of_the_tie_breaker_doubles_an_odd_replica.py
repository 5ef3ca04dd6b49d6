#!/usr/bin/env python3
"""A replica that is known to differ gives its rows to nobody, and a member's crash only delays requests (D11, L5).

One member has a changed row in each of its shards. A leaver is sidelined, so its shards are repaired, and it returns to break the
ties. Once that has settled and every shard serves, the leaver crashes once, and is back a second later with its disk. After
`ebb compare`, every shard must still serve. With EARLY=1 it crashes as soon as the first tie is broken. With --control it doesn't crash.
"""

from heavy import *
from odd import make_odd

VALUE, EARLY = b"balance of account 7: 1000", os.environ.get("EARLY")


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
    if not EARLY:
        time.sleep(15)
        lab.say(lab.ebb("compare", "db", check=False).stdout)
        lab.expect(not refusing(), "every shard serves before the crash")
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
