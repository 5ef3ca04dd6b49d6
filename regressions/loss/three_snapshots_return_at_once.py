#!/usr/bin/env python3
"""A shard's three machines stop the instant that it has acknowledged a write, and are back at once from snapshots that lack it. The other
members stay up.

The write is gone, so the shard must wait for a person. No read may be stale. With --control the disks are sound.
"""

from backups import *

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
    began = time.monotonic()
    # A machine that loses its power closes no connection.
    rules = "table inet cut { chain in { type filter hook input priority 0; tcp flags & (fin | rst) != 0 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    drop_marks(lab.root)
    lab.ebb("chaos", "kill" if "--control" in sys.argv else "restore", *replicas)
    print(f"back after {time.monotonic() - began:.2f} s")
    time.sleep(2)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    [seen] = Client(url, 1).insist([("GET", key)], time.monotonic() + 10)
    lab.show()
    lab.figure = f"a read gives {seen!r}"
    if "--control" in sys.argv:
        lab.expect(seen == b"new", "the write reads back")
    else:
        lab.expect(isinstance(seen, Refusal), "no read is stale")
