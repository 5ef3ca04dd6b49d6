#!/usr/bin/env python3
"""A shard with one odd replica is served and copied from the other two (docs/runbook.md, Replicas differ).

In one shard all three replicas differ, and db-1 is right. In the rest, db-1 alone is named, and the other two agree and are whole. A person
replaces db-2 and db-3, as the runbook says for the first shard.
The rest must go on serving their values, and keep them if those two are then away for 25 s.
With --control the first shard is sound.
"""

import concurrent.futures

from harness import *
from odd import make_odd

DISPUTED, AGREED = b"balance of account 7: 1000", b"balance of account 8: 1000"
KEYS = [next(key for n in range(9999) if slot(key := f"key:{n}") // 512 == shard) for shard in range(32)]
VALUES = dict(zip(KEYS, [DISPUTED] + [AGREED] * 31))


def mismatches():
    found = json.loads(lab.ebb("compare", "db", "-o", "json", check=False).stdout)["mismatches"]
    return [it["members"] for it in found]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=32, drainRate="1MiB")
    lab.url = lab.json("endpoint", "db")["url"]
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    for key, value in VALUES.items():
        assert insist(("SET", key, value), ("SET", f"{{{key}}}next", "x" * 200000)) == ["OK"] * 2
    assert not mismatches()
    make_odd(lab, "db-1", AGREED, b"5")
    if "--control" not in sys.argv:
        make_odd(lab, "db-2", DISPUTED, b"9")
        make_odd(lab, "db-3", DISPUTED, b"3")
    assert mismatches() == [["db-1", "db-2", "db-3"]] * ("--control" not in sys.argv) + [["db-1"]] * 31
    assert set(insist(*(("GET", key) for key in KEYS[1:]))) == {AGREED}
    lab.show()
    lab.say(lab.ebb("replace", "db", "db-2", "db-3"))

    def count_unread():
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            seen = pool.map(lambda key: Client(lab.url).insist([("GET", key)], time.monotonic() + 3)[0], KEYS)
        unread = collections.Counter(got for key, got in zip(KEYS, seen) if got != VALUES[key])
        lab.show()
        lab.say(f"other replies: {dict(unread)}")
        return unread.total()

    lab.until(lambda: not lab.short_without(["db-2", "db-3"]), 20, 1)
    mismatches()  # The first shard waits for this.
    first = count_unread()
    lab.ebb("chaos", "down", "db-2", "db-3")
    time.sleep(25)
    lab.ebb("chaos", "heal")
    time.sleep(5)
    named = len(mismatches())
    later = count_unread()
    lab.figure = f"{first} of 32 shards give no right answer, and {later} after the absence, when {named} differ"
    lab.expect(not first, "every key is served during the replacement")
    lab.expect(not later, "every key has its acknowledged value in the end")
