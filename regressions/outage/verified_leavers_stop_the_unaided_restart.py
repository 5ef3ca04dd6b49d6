#!/usr/bin/env python3
"""A shrink is paused with its leavers verified, and every pod is deleted. Later the power fails, and one coordinator of three stays dead.

No disk is old, empty or damaged, and every other machine is up. So every shard must take writes again, at the latest once
the dead host is forgotten. With --control no pod is deleted. With --late the dead machine boots after all, and is not forgotten.
"""

from harness import *
from outages import expect_wait

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3,d=3,e=3")
    lab.create(members=15, coordinators=3, shards=30)
    lab.url, keys = lab.json("endpoint", "db")["url"], [f"key:{n}" for n in range(200)]
    assert set(Client(lab.url, 10).insist([("SET", key, "x") for key in keys], time.monotonic() + 10)) == {"OK"}
    operator, members, hosts = lab.get("pods")["ebb-operator"], lab.members(), list(lab.get("hosts"))
    with (lab.home / "hosts" / operator["host"] / "pods" / "ebb-operator" / "log").open() as log:
        threading.Thread(target=lab.scale, args=(10,)).start()
        assert lab.until(lambda: "is verified" in log.read(), 30, 0.0002)
        os.kill(operator["pid"], signal.SIGSTOP)
    lab.ebb("pause", "db")
    lab.ebb("chaos", "kill", "operator")
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "--all")
    time.sleep(8)
    lab.say({name: stages[-1] for name, stages in lab.stages().items()})
    lab.show()
    dead = members[lab.status()["coordinators"][0]]["host"]
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "drop-marks", *"abcde")
    lab.ebb("chaos", "revive", *(host for host in hosts if host != dead))
    time.sleep(3)
    writable = lambda: (lab.status()["shards"] or {}).get("writable", 0)
    lab.expect(not lab.until(lambda: writable() == 30, 60, 1), "no timer ends the wait")
    expect_wait(lab, dead)
    lab.ebb(*(["chaos", "revive"] if "--late" in sys.argv else ["forget"]), dead)
    lab.expect(lab.until(lambda: writable() == 30, 45, 1), "every shard takes writes again")
    client = Client(lab.url, 5)
    old = client.insist([("GETSET", key, "x") for key in keys], time.monotonic() + 8)
    lab.expect(set(old) == {b"x"}, "every key has its value, and takes a write")
    lab.show()
    lab.figure = f"{writable()} of 30 shards take writes, and the state is {lab.status()['state']}"
