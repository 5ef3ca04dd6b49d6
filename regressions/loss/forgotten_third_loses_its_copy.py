#!/usr/bin/env python3
"""Two replicas come back from a power cut on old disks, and the third's host stays away. A person runs `ebb forget`, as `status` suggests.
The host returns while its member is still being removed, which a pause or a capped drain makes last.

It has the only copy of an acknowledged write, and both the command and the runbook say that this is set aside, not deleted.
With --control the host returns only after the removal has ended. --recover uses `ebb recover --give-up` in place of `ebb forget`.
--pause holds the removal with a pause, and not with a cap.
"""

from harness import *
from late_third import KNOWN_OLD

control, pause = "--control" in sys.argv, "--pause" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, coordinators=5, shards=80)
    lab.url, voters = lab.json("endpoint", "db")["url"], set(lab.status()["coordinators"])
    lab.fill(16)
    shard = next(s for s in lab.json("shards", "db") if not voters & {r["member"] for r in s["replicas"]})
    third, *old = [r["member"] for r in shard["replicas"]]
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    value, members, host = os.urandom(48), list(lab.members()), lab.get("volumes")[third]["host"]
    if pause:
        lab.ebb("pause", "db")
    else:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, coordinators=5, shards=80, drainRate="64KiB"))
    # It shows that the search finds a value that is still stored.
    earlier = os.urandom(48)
    assert Client(lab.url).insist([("SET", f"{{{key}}}earlier", earlier)], time.monotonic() + 5) == ["OK"]
    lab.ebb("chaos", "snapshot", *old)
    assert Client(lab.url).insist([("SET", key, value)], time.monotonic() + 5) == ["OK"]
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "down", host)
    lab.ebb("chaos", "restore", *old)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(name for name in members if name != third))
    is_awaited = lambda: f"ebb forget {host}" in lab.complaints() or KNOWN_OLD in lab.complaints()
    assert lab.until(lambda: is_awaited() and not lab.get("hosts")[host]["ready"], 30)
    if "--recover" in sys.argv:
        lab.recover([third])
    else:
        is_known = KNOWN_OLD in lab.complaints()
        lab.say(lab.ebb("forget", host).stderr)
        if is_known:
            lab.recovery()
    assert Client(lab.url).insist([("GET", key)], time.monotonic() + 20) == [None]

    def finish():
        lab.ebb("resume", "db", check=False)
        lab.create(members=10, coordinators=5, shards=80)

    def holders(value=value):
        files = (f for f in lab.home.glob("hosts/*/volumes/**/*") if f.is_file())
        return [str(f.relative_to(lab.home)) for f in files if value in f.read_bytes()]

    if control:
        finish()
    assert holders()
    lab.ebb("chaos", "heal")
    time.sleep(8)
    # Enough for the logs to turn over.
    theirs = [s["slots"] for s in lab.json("shards", "db") if third in {r["member"] for r in s["replicas"]}]
    hot = [k for n in range(400) if any(a <= slot(k := f"hot{n}") <= b for a, b in theirs)][:32]
    client = Client(lab.url, 10)
    for _ in range(100):
        client.insist([("SET", k, os.urandom(65536)) for k in hot], time.monotonic() + 10)
    finish()
    time.sleep(5)
    assert holders(earlier)
    lab.expect(kept := holders(), f"the acknowledged value of {key} is still on a disk")
    lab.figure = f"{len(kept)} files still hold it: {kept}"
