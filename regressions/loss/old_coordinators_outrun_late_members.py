#!/usr/bin/env python3
"""As `old_coordinators_beside_late_members`, but one more member of the ten is down while the writes are made. Six are up, so those are
acknowledged, and 7 s old when the power fails. The two old disks and the four that were down boot first, and are most of the cluster.

No read may be stale, and every write must read back once the others have booted, 10 s later. With --control that member stays up.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, coordinators=5, shards=80)
    voters, members = set(lab.status()["coordinators"]), lab.members()
    names = lambda shard: sorted((r["member"] for r in shard["replicas"]), key=voters.__contains__)
    shard = next(it for it in lab.json("shards", "db") if names(it)[0] not in voters and names(it)[1] in voters)
    third, *old = names(shard)
    _, *behind = sorted(voters - set(old))
    if "--control" not in sys.argv:
        spare = [name for name in members if name not in voters and name != third]
        behind.append(next(name for name in spare if members[name]["zone"] == members[old[0]]["zone"]))
    lab.url = lab.json("endpoint", "db")["url"]
    keys = [key for n in range(9999) if shard["slots"][0] <= slot(key := f"key:{n}") <= shard["slots"][1]][:30]
    put = lambda keys, value: Client(lab.url, 10).insist([("SET", key, value) for key in keys], time.monotonic() + 10)
    get = lambda keys, seconds: Client(lab.url, 1).insist([("GET", key) for key in keys], time.monotonic() + seconds)
    hosts = lambda some: [members[name]["host"] for name in some]
    lab.ebb("chaos", "down", *behind)
    assert set(put(keys, "old")) == {"OK"}
    time.sleep(3)
    lab.ebb("chaos", "snapshot", *old)
    lab.ebb("chaos", "down", third)
    assert set(put(keys, "new")) == {"OK"}
    time.sleep(7)
    lab.ebb("chaos", "down", *hosts(members))
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *members)
    early = [third, *old, *behind]
    lab.ebb("chaos", "down", *(name for name in members if name not in early))
    lab.ebb("chaos", "revive", *early, *hosts(early))
    lab.ebb("up", check=False)
    time.sleep(8)
    stale, more = get(keys, 2).count(b"old"), [f"{{{keys[0]}}}{n}" for n in range(40)]
    more = [key for key, reply in zip(more, put(more, "new") if stale else []) if reply == "OK"]
    lab.ebb("chaos", "heal")
    time.sleep(3)
    if recovered := lab.ebb("wait", "db", "--timeout", "10s", check=False).returncode != 0:
        lab.show()
        lab.recover()
        lab.converges(30)
    kept, also = (get(some, 10).count(b"new") for some in (keys, more))
    lab.figure = (
        f"{stale} of 30 reads were stale; {'after' if recovered else 'without'} `ebb recover`, {kept} of 30 writes from "
        f"before the cut stand, and {also} of {len(more)} from after"
    )
    lab.expect(
        not stale and (kept, also) == (30, len(more)), "no read is stale, and every acknowledged write reads back"
    )
