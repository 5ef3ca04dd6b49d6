#!/usr/bin/env python3
"""As failed_destruction_strikes_later, but the person also applies the spec again, which exits 1 as not saved too.

The old cluster goes on with an older store, and takes writes. Then the unsaved namesake turns up. With --control nothing is applied.
With --keepers the store is put back only once: two empty hosts that heard the requests boot first after a restart of everything.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1" + ",d=1,e=1" * ("--keepers" in sys.argv))
    lab.create(members=3, coordinators=3, zones={"a": 1, "b": 1, "c": 1})
    lab.url, store = lab.json("endpoint", "db")["url"], lab.home / "orchestrator" / "store.redb"
    time.sleep(2)
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "first.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    lab.ebb("chaos", "down", "a", "b", "c")
    assert lab.ebb("delete", "cluster", "db", "--destroy-data", "db", check=False).returncode
    if "--control" not in sys.argv:
        assert lab.ebb("apply", "-f", "-", stdin=lab.spec(members=3, coordinators=3), check=False).returncode
    if "--keepers" in sys.argv:
        lab.ebb("chaos", "down", "d", "e")
    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(store, lab.root / "second.redb")
    shutil.copy(lab.root / "first.redb", store)
    lab.ebb("chaos", "revive", "a", "b", "c")
    lab.ebb("up", check=False)
    assert lab.until(lambda: lab.ebb("wait", "db", "--timeout", "30s", check=False).returncode == 0, 30, 1)
    lab.show()
    first, lab.url = lab.url, lab.json("endpoint", "db")["url"]
    lab.say(f"the endpoint {'is the same' if first == lab.url else 'has moved to another port'}")
    keys = [f"key:{n}" for n in range(1000)]
    assert set(Client(lab.url, 10).insist([("SET", key, "x") for key in keys], time.monotonic() + 20)) == {"OK"}
    time.sleep(10)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--keepers" in sys.argv:
        lab.ebb("chaos", "down", "a", "b", "c")
        lab.ebb("chaos", "revive", "d", "e")
    else:
        shutil.copy(lab.root / "second.redb", store)
    lab.ebb("up", check=False)
    time.sleep(2)
    lab.ebb("chaos", "heal")
    time.sleep(12)
    lab.say(lab.ebb("status").stdout + lab.ebb("events").stdout[-900:])
    seen = Client(lab.url, 2).insist([("GET", key) for key in keys], time.monotonic() + 10)
    folders = [path.parent.parent.name for path in lab.home.glob("hosts/*/volumes/**/label.json")]
    lab.figure = f"{seen.count(b'x')} of {len(keys)} keys read back, {seen.count(None)} are nil, and the volumes that are left are in {folders}"
    lab.expect(seen.count(b"x") == len(keys), "every acknowledged write reads back")
