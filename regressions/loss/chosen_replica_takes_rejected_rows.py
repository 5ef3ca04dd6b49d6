#!/usr/bin/env python3
"""A person chooses among three replicas that differ, and the shard goes on from that one (docs/recovery.md).

The chosen replica has one bad block, which holds another key. Its own value of the disputed key can be read, and must be served.
With --control no block is bad.
"""

from harness import *
from odd import make_odd

VALUE = b"balance of account 7: 1000"


def mismatches():
    return [
        it["members"] for it in json.loads(lab.ebb("compare", "db", "-o", "json", check=False).stdout)["mismatches"]
    ]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    lab.fill(0.5)
    insist(("SET", "balance", VALUE), ("SET", "{balance}next", "x" * 20000))
    assert not mismatches()
    make_odd(lab, "db-2", VALUE, b"9")
    make_odd(lab, "db-3", VALUE, b"3")
    # These writes have the rows flushed to tables.
    for _ in range(40):
        insist(*[("SET", f"{{pad}}{n}", bytes(65536)) for n in range(64)])
    time.sleep(2)
    assert mismatches() == [["db-1", "db-2", "db-3"]]
    if "--control" not in sys.argv:
        other = sorted((key for key in lab.filled if slot(key) < slot("balance")), key=slot)[-4]
        tables = pathlib.Path(lab.get("volumes")["db-1"]["path"]).glob("data/*.table")
        [(table, at)] = [(it, at) for it in tables if (at := it.read_bytes().find(value_of(other, 8192))) >= 0]
        spoil_table(table, at + 100)
    lab.say(lab.ebb("replace", "db", "db-2", "db-3").stdout)
    time.sleep(15)
    lab.expect(lab.until(lambda: not mismatches(), 40, 3), "the choice ends the alarm")
    lab.converges(30, 3)
    lab.say(lab.ebb("events", "db").stdout)
    [value] = insist(("GET", "balance"))
    lab.figure = f"the key reads {value}"
    lab.expect(value == VALUE, "the chosen replica's value is served")
