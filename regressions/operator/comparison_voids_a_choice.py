#!/usr/bin/env python3
"""An `ebb compare` just after `ebb replace` waits for the choice among differing replicas, and doesn't void it (docs/recovery.md).

The cluster is paused for a while, so that the comparison is sure to come first. With --control nobody compares meanwhile.
"""

from harness import *
from odd import make_odd

VALUE = b"balance of account 7: 1000"
is_agreed = lambda: lab.ebb("compare", "db", check=False).returncode == 0

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 30)
    insist(("SET", "balance", VALUE), ("SET", "{balance}next", "x" * 20000))
    assert is_agreed()
    make_odd(lab, "db-2", VALUE, b"9")
    make_odd(lab, "db-3", VALUE, b"3")
    assert not is_agreed()
    lab.ebb("pause", "db")
    lab.ebb("replace", "db", "db-2", "db-3")
    if "--control" not in sys.argv:
        early = subprocess.Popen(
            [EBB, "--home", lab.home, "compare", "db"], env=lab.env, stderr=subprocess.PIPE, text=True
        )
        lab.children.append(early)
        lab.say(said := early.stderr.readline())
        lab.expect("choice against db-2, db-3" in said, "the comparison says why it waits")
    lab.ebb("resume", "db")
    lab.expect(lab.until(is_agreed, 60, 3), "the choice ends the alarm")
    [value] = insist(("GET", "balance"))
    lab.figure = f"the key reads {value}"
    lab.expect(value == VALUE, "the chosen replica's value is served")
    lab.converges(60)
