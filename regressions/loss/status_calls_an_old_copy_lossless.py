#!/usr/bin/env python3
"""A member drops out, and one of its shards takes a write without it. The three disks that have that write are lost, and the member
returns, so the shard waits for `ebb recover`. Before anyone runs it the power fails, and one coordinator's log is lost.

No disk is an old copy of itself. `status` may say that `ebb recover` loses nothing only if that is so. With `--control` one of the
three disks survives.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, coordinators=3, shards=16)
    lab.url, voters = lab.json("endpoint", "db")["url"], lab.status()["coordinators"]
    replicas = lambda: {s["id"]: [r["member"] for r in s["replicas"]] for s in lab.json("shards", "db")}
    for shard, (old, *_) in replicas().items():
        if set(voters) & set(replicas()[shard]):
            continue
        first, last = lab.json("shards", "db")[shard]["slots"]
        key = next(key for n in range(9999) if first <= slot(key := f"k{n}") <= last)
        set_to = lambda value: Client(lab.url).insist([("SET", key, value)], time.monotonic() + 20) == ["OK"]
        assert set_to("old")
        lab.ebb("chaos", "down", old)
        assert set_to("new")
        lost = replicas()[shard]
        if sum(set(trio) <= set(lost) for trio in replicas().values()) == 1:
            break
        lab.ebb("chaos", "revive", old)
        lab.converges(20)
    for fault in "down", "wipe":
        lab.ebb("chaos", fault, *lost[control:])
    lab.ebb("chaos", "revive", old, *lost[control:])
    time.sleep(10)
    lab.show()

    everyone, voters = list(lab.members()), lab.status()["coordinators"]
    lab.ebb("chaos", "down", *everyone)
    lab.ebb("chaos", "drop-marks", *everyone)
    shutil.rmtree(lab.get("volumes")[voters[0]]["path"] + "/coordinator")
    lab.ebb("chaos", "revive", *everyone)
    promised = lab.until(lambda: "loses nothing" in lab.complaints(), 15)
    lab.show()
    lab.ebb("recover", "db", "--accept-data-loss", "db")
    lab.converges(30)
    seen = Client(lab.url).insist([("GET", key)], time.monotonic() + 10)[0]
    lab.expect(
        not promised or seen == b"new",
        f"`status` says `loses nothing` ({promised}) only if {key} is still `new` ({seen})",
    )
    lab.figure = f"promised: {promised}; {key} is {seen}"
