#!/usr/bin/env python3
"""A replica that `ebb compare` has named "answers none from then on" (docs/runbook.md, Replicas differ).

The member with wrong rows goes down for 25 s, so its shards are rebuilt elsewhere, and a comparison passes. Then it returns.
No client may read its wrong rows. With --control it is back before the second comparison.
"""

from harness import *
from odd import make_odd

control = "--control" in sys.argv
VALUE = b"balance of account 7: 1000"


def mismatches():
    done = lab.ebb("compare", "db", "-o", "json", check=False)
    found = json.loads(done.stdout)["mismatches"]
    assert done.returncode == bool(found)
    return [it["members"] for it in found]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(2)
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    keys = [f"balance:{n}" for n in range(100)]
    insist(*[("SET", key, VALUE) for key in keys])
    insist(*[("SET", f"{{{key}}}next", "x" * 20000) for key in keys])
    assert not mismatches()
    odd = next(member for member in lab.members() if member not in lab.status()["coordinators"])
    make_odd(lab, odd, VALUE)
    assert {member for members in mismatches() for member in members} == {odd}
    # These writes have the wrong rows flushed to tables.
    for _ in range(40):
        insist(*[("SET", f"{{pad}}{n}", bytes(65536)) for n in range(64)])
    lab.ebb("chaos", "down", odd)
    assert lab.until(lambda: not lab.short_without({odd}), 60, 1)
    if not control:
        assert not mismatches()
    lab.ebb("chaos", "heal")
    time.sleep(5)
    if control:
        mismatches()
    seen = collections.Counter()
    for _ in range(15):
        seen.update(insist(*[("GET", key) for key in keys]))
        time.sleep(1)
    lab.show()
    lab.expect(set(seen) == {VALUE}, "every read gives the acknowledged value")
    lab.figure = f"reads: {dict(seen)}"
