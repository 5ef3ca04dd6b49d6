#!/usr/bin/env python3
"""The power fails everywhere. Two replicas of a shard boot from snapshots that lack the last moment's writes. The third's machine is
sound, has them all, and takes 40 s longer to boot.

No read may be stale meanwhile, and every acknowledged write must read back once the third is up. With --control it boots with the rest.
With --forget a person gives up the third's machine, which then returns.
"""

import late_third
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    lab.url, voters, members = lab.json("endpoint", "db")["url"], lab.status()["coordinators"], lab.members()
    shard = next(it for it in lab.json("shards", "db") if not {r["member"] for r in it["replicas"]} & set(voters))
    *old, third = [replica["member"] for replica in shard["replicas"]]
    keys = [key for n in range(9999) if shard["slots"][0] <= slot(key := f"key:{n}") <= shard["slots"][1]][:30]
    client, hosts, pods = Client(lab.url, 10), list(lab.get("hosts")), lab.get("pods")
    put = lambda value: set(client.insist([("SET", key, value) for key in keys], time.monotonic() + 10)) == {"OK"}
    assert put("old")
    time.sleep(2)
    lab.ebb("chaos", "snapshot", *old)
    assert put("new")
    for name in members:
        os.kill(pods[name]["pid"], signal.SIGSTOP)
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *members)
    late = [] if "--control" in sys.argv else [members[third]["host"]]
    lab.ebb("chaos", "revive", *(host for host in hosts if host not in late))
    booted = time.monotonic()
    [early] = Client(lab.url, 1).insist([("GET", keys[0])], booted + 40)
    lab.say(f"{time.monotonic() - booted:.0f} s after the boot, a read gives {early!r}")
    time.sleep(max(0, booted + 40 - time.monotonic()) if late else 0)
    if "--control" not in sys.argv:
        late_third.expect_the_wait(lab, third)
    if "--forget" in sys.argv:
        lab.expect(early != b"old", "no read is stale until a person decides")
        lab.ebb("chaos", "down", host := lab.members()[third]["host"])
        late_third.forget(lab, third, host, keys)
    else:
        lab.ebb("chaos", "heal")
        lab.ebb("wait", "db", "--timeout", "30s", check=False)
        lab.show()
        seen = collections.Counter(Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 15))
        status = lab.status()
        lab.figure = f"the keys read back as {dict(seen)}, and status says {status['state']}, {status['safety']}"
        lab.expect(early != b"old", "no read is stale while the third boots")
        lab.expect(set(seen) == {b"new"}, "every acknowledged write reads back")
