#!/usr/bin/env python3
"""A cancelled `ebb replace` is no choice among replicas in doubt (docs/runbook.md, Replicas differ).

All three differ, and the host of the right one is being retired. A person replaces that one by mistake, cancels, and replaces the two
wrong ones. The shard must go on from the right one. With --control no host is retired.
"""

from harness import *
from odd import make_odd

VALUES = {"b": b"balance of account 7: 1000", "a": b"balance of account 8: 1000"}


def mismatches():
    found = json.loads(lab.ebb("compare", "db", "-o", "json", check=False).stdout)["mismatches"]
    return [it["members"] for it in found]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=2)
    lab.url = lab.json("endpoint", "db")["url"]
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    for key, value in VALUES.items():
        assert insist(("SET", key, value), ("SET", f"{{{key}}}next", "x" * 20000)) == ["OK"] * 2
    assert not mismatches()
    make_odd(lab, "db-2", VALUES["b"], b"9")
    make_odd(lab, "db-3", VALUES["b"], b"3")
    assert mismatches() == [["db-1", "db-2", "db-3"]]
    if "--control" not in sys.argv:
        lab.ebb("retire", lab.members()["db-1"]["host"])
    lab.say(lab.ebb("replace", "db", "db-1"))
    time.sleep(8)
    lab.show()
    lab.say(lab.ebb("cancel", "db"))
    time.sleep(5)
    lab.show()
    lab.say(lab.ebb("replace", "db", "db-2", "db-3"))
    lab.expect(lab.until(lambda: not mismatches(), 40, 3), "the choice ends the alarm")
    lab.show()
    [value] = insist(("GET", "b"))
    lab.figure = f"the key reads {value}"
    lab.expect(value == VALUES["b"], "the chosen replica's value is served")
