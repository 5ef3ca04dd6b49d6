#!/usr/bin/env python3
"""A replica that `ebb compare` has named "answers none from then on" (docs/runbook.md, Replicas differ).

The runbook is followed: `ebb replace`, and `ebb compare`, which clears the alarm. A pause keeps the odd leaver's volume for now.
Its replacement then loses its disk, so the leaver stands in. No client may read its wrong rows.
With --control the disk is lost before the second comparison.
"""

from harness import *
from odd import make_odd

VALUE, KEYS = b"balance of account 7: 1000", [f"balance{n}" for n in range(100)]


def compare():
    found = json.loads(lab.ebb("compare", "db", "-o", "json", check=False).stdout)["mismatches"]
    return collections.Counter(" ".join(it["members"]) for it in found)


def start(hosts="a=2,b=2,c=2", **spec):
    lab.ebb("up", "--hosts", hosts)
    lab.create(**{"members": 3, "coordinators": 3, "shards": 8, **spec})
    lab.url = lab.json("endpoint", "db")["url"]
    writes = [("SET", key, VALUE) for key in KEYS] + [("SET", f"{{{key}}}next", "x" * 20000) for key in KEYS]
    assert set(Client(lab.url).insist(writes, time.monotonic() + 30)) == {"OK"} and not compare()


def read():
    return collections.Counter(Client(lab.url).insist([("GET", key) for key in KEYS], time.monotonic() + 10))


with Lab() as lab:
    start()
    make_odd(lab, "db-1", VALUE)
    assert set(compare()) == {"db-1"}
    lab.ebb("replace", "db", "db-1")
    assert lab.until(lambda: "drained" in lab.stages()["db-1"], 40)
    lab.ebb("pause", "db")
    assert "--control" in sys.argv or not compare()
    assert set(read()) == {VALUE}
    lab.ebb("chaos", "down", "db-4")
    assert lab.until(lambda: not lab.short_without(["db-4"]), 60, 1), "the leaver didn't stand in"
    lab.expect(set(read()) == {VALUE}, "no client reads its rows while it stands in")
    lab.ebb("chaos", "wipe", "db-4")
    lab.ebb("chaos", "heal")
    lab.ebb("resume", "db")
    assert lab.until(lambda: not lab.shards_of("db-1"), 40) and not compare(), "the odd leaver stays"
    lab.converges(40)
    lab.until(lambda: set(read()) != {VALUE}, 20, 1)
    seen = read()
    lab.show()
    lab.figure = f"clients read {dict(seen)}, and a new comparison names {dict(compare())}"
    lab.expect(set(seen) == {VALUE}, "every key has its acknowledged value")
