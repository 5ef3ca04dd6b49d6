#!/usr/bin/env python3
"""While replicas differ, nothing is destroyed, so that a person can find the right one (docs/runbook.md, Replicas differ).

`ebb compare` names all three replicas. Before anybody has chosen, the cluster grows. Each acknowledged value must still be on a disk.
With --control it doesn't grow.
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


def pad():
    """Has the rows flushed to tables, and the logs written over."""
    for _ in range(40):
        insist(*[("SET", f"{{pad}}{n}", bytes(65536)) for n in range(64)])


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    first, last = next(
        it["slots"] for it in lab.json("shards", "db") if it["slots"][0] <= slot("pad") <= it["slots"][1]
    )
    keys = [key for n in range(100) if not first <= slot(key := f"balance:{n}") <= last]
    insist(*[("SET", key, VALUE + f" of {key};".encode()) for key in keys])
    insist(*[("SET", f"{{{key}}}next", "x" * 20000) for key in keys])
    assert not mismatches()
    make_odd(lab, "db-2", VALUE, b"9")
    make_odd(lab, "db-3", VALUE, b"3")
    assert {len(members) for members in mismatches()} == {3}
    pad()
    if not control:
        lab.say(lab.ebb("scale", "db", "--members", 6, check=False))
    time.sleep(15)
    pad()
    lab.show()
    volumes, found = lab.get("volumes"), set()
    lab.ebb("chaos", "down", *volumes)
    for identity in lab.home.glob("hosts/*/volumes/**/identity"):
        rows = subprocess.run([EBB, "export", "--from", identity.parent], capture_output=True).stdout
        found.update(key for key in keys if VALUE + f" of {key};".encode() in rows)
    lab.expect(len(found) == len(keys), "every acknowledged value is still on some disk")
    lab.figure = f"{len(keys) - len(found)} of {len(keys)} right values are on no disk"
