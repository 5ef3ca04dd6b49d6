#!/usr/bin/env python3
"""Two replicas of a shard reboot from snapshots that lack the last moment's writes. The third's process is down for 40 s, but its
machine and agent run on, and its disk has every write. The orchestrator is down meanwhile.

No read may be stale, and every acknowledged write must read back once the third is up. With --control the orchestrator runs.
With --forget a person gives up the third's machine, which then returns.
"""

import late_third
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    lab.url, voters = lab.json("endpoint", "db")["url"], lab.status()["coordinators"]
    shard = next(it for it in lab.json("shards", "db") if not {r["member"] for r in it["replicas"]} & set(voters))
    *old, third = replicas = [replica["member"] for replica in shard["replicas"]]
    keys = [key for n in range(9999) if shard["slots"][0] <= slot(key := f"key:{n}") <= shard["slots"][1]][:30]
    client, pods = Client(lab.url, 10), lab.get("pods")
    put = lambda value: set(client.insist([("SET", key, value) for key in keys], time.monotonic() + 10)) == {"OK"}
    assert put("old")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(2)
    lab.ebb("chaos", "snapshot", *old)
    assert put("new")
    for name in replicas:
        os.kill(pods[name]["pid"], signal.SIGSTOP)
    lab.ebb("chaos", "down", *replicas)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *old)
    lab.ebb("chaos", "revive", *old)
    booted = time.monotonic()
    [early] = Client(lab.url, 1).insist([("GET", keys[0])], booted + 40)
    lab.say(f"{time.monotonic() - booted:.0f} s after the boot, a read gives {early!r}")
    time.sleep(max(0, booted + 40 - time.monotonic()))
    if "--control" not in sys.argv:
        lab.ebb("up")
        late_third.expect_the_wait(lab, third)
    if "--forget" in sys.argv:
        lab.expect(early != b"old", "no read is stale until a person decides")
        lab.ebb("chaos", "down", host := lab.members()[third]["host"])
        late_third.forget(lab, third, host, keys)
    else:
        lab.ebb("chaos", "heal")
        lab.ebb("up")
        lab.ebb("wait", "db", "--timeout", "30s", check=False)
        lab.show()
        seen = collections.Counter(Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 15))
        status = lab.status()
        lab.figure = f"the keys read back as {dict(seen)}, and status says {status['state']}, {status['safety']}"
        lab.expect(early != b"old", "no read is stale while the third is down")
        lab.expect(set(seen) == {b"new"}, "every acknowledged write reads back")
