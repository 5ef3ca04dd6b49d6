#!/usr/bin/env python3
"""A cluster in three zones shrinks from 15 members to 9, and one zone drops just as the leavers pass their first proof.

Two zones and most coordinators are left, so every key must be readable. With --control the zone drops once the shrink has ended.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=15, coordinators=3, shards=30)
    lab.url, keys = lab.json("endpoint", "db")["url"], [f"key:{n}" for n in range(200)]
    assert set(Client(lab.url, 10).insist([("SET", key, "x") for key in keys], time.monotonic() + 10)) == {"OK"}
    # The moment lasts about a tenth of a second, so it takes a few tries.
    for attempt in range(1, 6):
        members, pods = lab.members(), lab.get("pods")
        operator, leader = pods["ebb-operator"], members[lab.status()["coordinatorHealth"]["leader"]]
        zone = next(zone for zone in "abc" if zone not in (operator["host"][0], leader["zone"]))
        pids = [pods[name]["pid"] for name, member in members.items() if member["zone"] == zone]
        with (lab.home / "hosts" / operator["host"] / "pods" / "ebb-operator" / "log").open() as log:
            log.seek(0, os.SEEK_END)
            threading.Thread(target=lab.scale, args=(9,)).start()
            assert lab.until(lambda: "is verified" in log.read(), 30, 0.001)
        if "--control" in sys.argv:
            lab.ebb("wait", "db", "--timeout", "30s")
            time.sleep(1)
        for pid in [] if "--control" in sys.argv else pids:
            os.kill(pid, signal.SIGSTOP)
        lab.ebb("chaos", "down", zone)
        seen = Client(lab.url, 2).insist([("GET", key) for key in keys], time.monotonic() + 40)
        if seen.count(b"x") < len(keys) or time.monotonic() - lab.began > 70:
            break
        lab.ebb("chaos", "heal")
        lab.ebb("wait", "db", "--timeout", "30s")
        lab.scale(15)
        lab.ebb("wait", "db", "--timeout", "30s")
    lab.show()
    lab.figure = (
        f"at try {attempt}, {seen.count(b'x')} of {len(keys)} keys can be read within 40 s of losing zone {zone}"
    )
    lab.expect(seen.count(b"x") == len(keys), "every key can be read")
