#!/usr/bin/env python3
"""A shrink with one odd replica must end, with the right values, once each member that `ebb compare` names has been replaced.

Twelve members shrink to six, so whole replica sets leave, and one leaver has a changed row in each of its shards. In some runs a
learner takes that row, and the move waits for it. The alarm must then stay until a person has replaced that learner too.

--control changes no row.
"""

from harness import *
from odd import make_odd

VALUE = b"balance of account 7: 1000"


def named():
    found = json.loads(lab.ebb("compare", "db", "-o", "json", check=False).stdout)["mismatches"]
    return {member for mismatch in found for member in mismatch["members"]}


with Lab() as lab:
    signal.alarm(270)
    lab.start("--hosts", "a=4,b=4,c=4", members=12, coordinators=3, shards=96, mib=90)
    insist = lambda commands: Client(lab.url).insist(commands, time.monotonic() + 20)
    odd = lab.scale(6, "--dry-run")[0]
    own = lab.shards_of(odd)
    ranges = [shard["slots"] for shard in lab.json("shards", "db") if shard["id"] in own]
    keys = [next(key for n in range(99999) if first <= slot(key := f"balance{n}") <= last) for first, last in ranges]
    insist([("SET", key, VALUE) for key in keys])
    insist([("SET", f"{{{key}}}next", "x" * 2000) for key in keys])
    if "--control" not in sys.argv:
        make_odd(lab, odd, VALUE)
        time.sleep(3)
    lab.scale(6, "--drain-rate", "3MiB")
    lab.ebb("wait", "db", "--timeout", "20s", check=False)
    lab.ebb("scale", "db", "--drain-rate", "100MiB")
    while members := named():
        lab.say(f"replacing {sorted(members)}")
        lab.ebb("replace", "db", *members)
        lab.ebb("wait", "db", "--timeout", "8s", check=False)
    lab.converges(30, 6)
    wrong = sum(value != VALUE for value in insist([("GET", key) for key in keys]))
    lab.figure = f"{wrong} of {len(keys)} values are wrong"
    lab.expect(not wrong, "the right values are served")
