#!/usr/bin/env python3
"""A shard's three replicas fail while it is being split. Two come back on old disks, after a reboot, and the third on an empty one.

The old disks lack writes that the coordinators recorded over 10 s ago, so both halves must wait for a person. No read may be stale.
With --control there is no split.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=15, shards=8)
    # Shard 0 is the first to split. None of its replicas is to be a coordinator, so that the map is never in doubt.
    holders = lambda: [replica["member"] for replica in lab.json("shards", "db")[0]["replicas"]]
    for _ in range(5):
        if not (seated := set(holders()) & set(lab.status()["coordinators"])):
            break
        lab.ebb("replace", "db", *seated)
        lab.ebb("wait", "db", "--timeout", "30s")
    *old, third = holders()
    assert not {*old, third} & set(lab.status()["coordinators"])
    first, last = lab.json("shards", "db")[0]["slots"]
    keys = [key for n in range(1600) if first <= slot(key := f"key:{n}") <= last]
    url = lab.json("endpoint", "db")["url"]
    put = lambda value: set(Client(url, 10).insist([("SET", key, value) for key in keys], time.monotonic() + 10))

    assert put("old") == {"OK"}
    lab.ebb("chaos", "snapshot", *old)
    assert put("new") == {"OK"}
    time.sleep(12)

    # Machines that lose power close no connection, so the coordinators take a second to miss them.
    lab.ebb("chaos", "freeze", *old, third)
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(members=15, shards=9))
        assert lab.until(lambda: len(lab.json("shards", "db")) == 9, 10, 0.01), "the shard splits"
    lab.ebb("chaos", "down", *old, third)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *old, third)
    lab.ebb("chaos", "wipe", third)
    lab.ebb("chaos", "heal")
    lab.ebb("wait", "db", "--timeout", "12s", check=False)
    lab.show()

    def read(key):
        seen[key] = Client(url, 3).call("GET", key)

    seen, readers = {}, [threading.Thread(target=read, args=(key,)) for key in keys]
    [reader.start() for reader in readers], [reader.join() for reader in readers]
    stale = [key for key in keys if not isinstance(seen[key], Refusal) and seen[key] != b"new"]
    refused = sum(isinstance(value, Refusal) for value in seen.values())
    lab.figure = (
        f"of {len(keys)} keys, {len(stale)} read as they were before their last acknowledged write, and {refused} wait"
    )
    lab.expect(not stale, "no read is stale")
