#!/usr/bin/env python3
"""A stand-in's log leaves room for the copy that frees it, even if a shard is about as large as the reserve.

Four members hold two shards of 90 MB, which a client overwrites at 30 MiB/s for 30 s. a-1 goes down, and a-2, which has a disk of 560 MiB,
stands in. Copies are capped at 8 MiB/s. Then the load ends.

--control writes at 3 MiB/s.
"""

from bystanders import *

DISKS = {"a-1": 1500, "a-2": 560, "b-1": 1500, "c-1": 1500}
RATE = (3 if "--control" in sys.argv else 30) * MIB
own_mounts()
with Lab() as lab:
    signal.alarm(280)
    for host, mib in DISKS.items():
        lab.disk(host, mib)
    lab.ebb("up", "--hosts", "a=2,b=1,c=1")
    lab.create(members=4, coordinators=3, shards=2, drainRate="8MiB")
    link, value, keys = connect(lab), os.urandom(200_000), [f"key:{n}" for n in range(900)]
    assert all(link.call("SET", key, value) == "OK" for key in keys)
    time.sleep(3)
    free = lambda: [shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in DISKS]
    lab.show()
    lab.ebb("chaos", "down", "a-1")
    began, seen = time.monotonic(), collections.Counter()
    while (age := time.monotonic() - began) < 30:
        link.send([("SET", random.choice(keys), value) for _ in range(10)])
        seen.update(link.read().split()[0] for _ in range(10))
        time.sleep(max(0, seen.total() * len(value) / RATE - age))
    lab.say(f"{dict(seen)}, and {free()} MiB are free")
    lab.show()
    takes_writes = lambda: all(link.call("SET", f"small:{key}", 1) == "OK" for key in keys)
    lab.until(lambda: takes_writes() and not lab.short_without([]), 120, 2)
    lab.show()
    lab.expect(takes_writes(), "it takes writes within 120 s")
    lab.expect(not (short := lab.short_without([])), "every shard has three full replicas")
    lab.figure = f"{dict(seen)}; {len(short)} shards lack a replica, and {free()} MiB are free"
