#!/usr/bin/env python3
"""A cancelled `ebb replace` is no choice, and a shard whose replicas differ waits for one (docs/recovery.md).

All three differ, and the host of the right one is being retired. A person replaces that one by mistake, and cancels. The machine of a
wrong one then dies, and is forgotten. The two that are left still differ, so neither may win. With --control no host is retired.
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
    insist = lambda *commands: Client(lab.url, 6).insist(commands, time.monotonic() + 5)
    insist(("SET", "balance", VALUE), ("SET", "{balance}next", "x" * 20000))
    assert not mismatches()
    make_odd(lab, "db-2", VALUE, b"9")
    make_odd(lab, "db-3", VALUE, b"3")
    assert mismatches() == [["db-1", "db-2", "db-3"]]
    hosts = {name: member["host"] for name, member in lab.members().items()}
    if "--control" not in sys.argv:
        lab.ebb("retire", hosts["db-1"])
    lab.ebb("replace", "db", "db-1")
    time.sleep(8)
    lab.say(lab.ebb("cancel", "db").stdout)
    time.sleep(5)
    lab.show()
    lab.ebb("chaos", "down", hosts["db-2"])
    assert lab.until(lambda: not lab.ebb("forget", hosts["db-2"], check=False).returncode, 30, 1)
    time.sleep(15)
    # As happens daily.
    lab.say(
        subprocess.run(
            ["timeout", "15", EBB, "--home", lab.home, "compare", "db"], capture_output=True, text=True
        ).stdout
    )
    time.sleep(10)
    lab.show()
    lab.say(lab.ebb("events", "db").stdout)
    [value] = insist(("GET", "balance"))
    is_kept = bool(list(lab.home.glob("hosts/*/volumes/db-1.*")))
    lab.figure = f"the key reads {value!r}, and the right replica's volume {'stays' if is_kept else 'is gone'}"
    lab.expect(isinstance(value, Refusal) or value == VALUE, "no value is served that nobody chose")
