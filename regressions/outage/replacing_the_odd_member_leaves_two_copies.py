#!/usr/bin/env python3
"""Missing replicas are rebuilt (H3), and `ebb replace` of the odd member and `ebb compare` end the alarm (docs/runbook.md).

One member has a changed row in each of its shards. A leaver is sidelined, so its shards are repaired, some from the odd member. The
leaver's disk is healed, and a person replaces the odd member. Within 90 s every shard must have three full replicas, and `ebb compare`
must return. With ALL=1 the person replaces every member that is named. With --control the leaver is never slow.
"""

from heavy import *
from odd import make_odd

VALUE = b"balance of account 7: 1000"


def holders():
    return {it["id"]: sorted(one["member"] for one in it["replicas"] if one["full"]) for it in lab.json("shards", "db")}


def compare():
    try:
        done = subprocess.run([EBB, "--home", lab.home, "compare", "db"], capture_output=True, text=True, timeout=45)
        return done.stdout
    except subprocess.TimeoutExpired:
        return None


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

    if not CONTROL:
        lab.ebb("chaos", "slow", slow, "--disk", "120ms")
        assert lab.until(lambda: not lab.shards_of(slow), 30, 0.5), "it was not sidelined"
    lab.scale(6, "--force")
    time.sleep(15)
    lab.ebb("chaos", "heal")
    lab.say(f"{odd} is odd, and {slow} leaves\n{compare()}")
    named = {member for it in lab.status()["comparison"]["mismatches"] for member in it["members"]}
    for member in sorted(named, key=lambda it: it != odd) if os.environ.get("ALL") else [odd]:
        lab.say(lab.ebb("replace", "db", member).stdout)
    short = lambda: lab.short_without({odd})
    time.sleep(10)
    lab.until(lambda: not short(), 80, 1)
    lab.expect(not short(), f"every shard has three full replicas: {short()} lack one")
    lab.expect((verdict := compare()) is not None, f"`ebb compare` returns: {verdict}")
    time.sleep(5)
    lab.show()
    lab.figure = f"{len(short())} of 24 shards have two full replicas"
