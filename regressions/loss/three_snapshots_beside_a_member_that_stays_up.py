#!/usr/bin/env python3
"""A shard's three machines stop the instant that it has acknowledged a write, and boot from snapshots that lack it. The other
members stay up.

The write is gone, so the shard must wait for a person and say why. No read may be stale. With --control the disks are sound.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    url, voters, pods = lab.json("endpoint", "db")["url"], lab.status()["coordinators"], lab.get("pods")
    shard = next(it for it in lab.json("shards", "db") if not {r["member"] for r in it["replicas"]} & set(voters))
    replicas = [replica["member"] for replica in shard["replicas"]]
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"key:{n}") <= shard["slots"][1])
    client = Client(url, 10)
    assert client.insist([("SET", key, "old")], time.monotonic() + 10) == ["OK"]
    time.sleep(2 + random.random())
    lab.ebb("chaos", "snapshot", *replicas)
    assert client.insist([("SET", key, "new")], time.monotonic() + 10) == ["OK"]
    for name in replicas:
        os.kill(pods[name]["pid"], signal.SIGSTOP)
    lab.ebb("chaos", "down", *replicas)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "restore", *replicas)
    lab.ebb("chaos", "drop-marks", *replicas)
    # The machines boot.
    time.sleep(3)
    lab.ebb("chaos", "revive", *replicas)
    [seen] = Client(url, 1).insist([("GET", key)], time.monotonic() + 10)
    lab.show()
    lab.figure = f"a read gives {seen!r}"
    if "--control" in sys.argv:
        lab.expect(seen == b"new", "the write reads back")
    else:
        lab.expect(isinstance(seen, Refusal), "no read is stale")
        lab.expect("old disks" in lab.complaints(), "`status` says that the disks are old")
