#!/usr/bin/env python3
"""The coordinators stop just after they have committed a split. The halves serve on in their proposed epochs, and take writes for 20 s.
The power fails, and their three replicas boot from snapshots. All six other members return with sound disks, which note the later commits.

The shards must wait for a person, and serve no older value. With --control there is no split.
With --forget only two disks are old, and the third's host is dead and forgotten.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=16)
    lab.url, voters, members = lab.json("endpoint", "db")["url"], lab.status()["coordinators"], list(lab.members())
    shard = next(it for it in lab.json("shards", "db") if not {r["member"] for r in it["replicas"]} & set(voters))
    replicas = [replica["member"] for replica in shard["replicas"]]
    old = replicas[:2] if "--forget" in sys.argv else replicas
    keys = [key for n in range(9999) if shard["slots"][0] <= slot(key := f"key:{n}") <= shard["slots"][1]][:20]
    client, pods = Client(lab.url, 10), lab.get("pods")
    put = lambda key, value: client.insist([("SET", key, value)], time.monotonic() + 10) == ["OK"]
    send = lambda names, what: [os.kill(pods[name]["pid"], what) for name in names]
    assert all(put(key, "old") for key in keys)
    time.sleep(3)

    # One replica is late by a fraction of a second, so that the coordinators stop before the activation.
    send(replicas[2:], signal.SIGSTOP)
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(members=9, coordinators=3, shards=32))
        assert lab.until(lambda: len(lab.json("shards", "db")) > 16 + shard["id"], 10, 0.01), "the shard splits"
    time.sleep(0.05)
    send(voters, signal.SIGSTOP)
    send(replicas[2:], signal.SIGCONT)
    lab.ebb("chaos", "down", *voters)
    time.sleep(3)

    lab.ebb("chaos", "snapshot", *old)
    for key in keys:
        assert put(key, "new"), "the shard serves without its coordinators"
        time.sleep(1)
    time.sleep(4)
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *members)
    if "--forget" in sys.argv:
        members.remove(replicas[2])
        lab.ebb("chaos", "down", host := pods[replicas[2]]["host"])
    lab.ebb("chaos", "revive", *members)
    if "--forget" in sys.argv:
        assert lab.until(lambda: not lab.get("hosts")[host]["ready"], 20)
        lab.ebb("forget", host)
    lab.ebb("wait", "db", "--timeout", "20s", check=False)
    lab.show()
    seen, status = Client(lab.url, 1).insist([("GET", key) for key in keys], time.monotonic() + 3), lab.status()
    lab.figure = (
        f"{seen.count(b'old')} of {len(keys)} keys are stale and {seen.count(b'new')} right, and status says "
        f"{status['state']}, {status['safety']}, with {len(status['warnings'])} warnings"
    )
    lab.expect(b"old" not in seen, "no read is stale")
