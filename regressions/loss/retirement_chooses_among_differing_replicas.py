#!/usr/bin/env python3
"""While all three replicas are in doubt, only `ebb replace` chooses among them (docs/runbook.md).

The hosts of the right one and of a wrong one are retired, and the replicas compared again, as happens daily. A person then replaces the
two wrong ones. With --control no host is retired.
"""

from harness import *
from odd import make_odd

VALUE = b"balance of account 7: 1000"


def mismatches():
    done = lab.ebb("compare", "db", "-o", "json", check=False)
    found = json.loads(done.stdout)["mismatches"]
    assert done.returncode == bool(found)
    return [it["members"] for it in found]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    insist(("SET", "balance", VALUE), ("SET", "{balance}next", "x" * 20000))
    assert not mismatches()
    make_odd(lab, "db-2", VALUE, b"9")
    make_odd(lab, "db-3", VALUE, b"3")
    assert mismatches() == [["db-1", "db-2", "db-3"]]
    if "--control" not in sys.argv:
        lab.ebb("retire", *(lab.members()[member]["host"] for member in ["db-1", "db-2"]))
        time.sleep(15)
        lab.show()
        lab.expect(mismatches(), "the alarm stays")
    lab.say(lab.ebb("replace", "db", "db-2", "db-3", check=False))
    lab.expect(lab.until(lambda: not mismatches(), 40, 3), "the choice ends the alarm")
    lab.show()
    [value] = insist(("GET", "balance"))
    lab.figure = f"the key reads {value}"
    lab.expect(value == VALUE, "the chosen replica's value is served")
    lab.converges(30)
