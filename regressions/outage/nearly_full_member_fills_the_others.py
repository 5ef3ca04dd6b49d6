#!/usr/bin/env python3
"""One nearly full disk doesn't stop a cluster's writes while three zones have ample room.

Four members hold 30 MB on disks of 600 MiB, which a client overwrites at 25 MiB/s. Another program leaves 10 MiB on a-1.

--control takes a-1 down instead. 0.6.0 passes.
"""

from bystanders import *

HOSTS = ["a-1", "a-2", "b-1", "c-1"]
own_mounts()
with Lab() as lab:
    for host in HOSTS:
        lab.disk(host, 600)
    lab.ebb("up", "--hosts", "a=2,b=1,c=1")
    lab.create(members=4, coordinators=3, shards=32)
    link, value, keys = connect(lab), os.urandom(200_000), [f"key:{n}" for n in range(150)]
    assert all(link.call("SET", key, value) == "OK" for key in keys)
    time.sleep(3)
    tops = [lab.home / "hosts" / host / "volumes" for host in HOSTS]
    if "--control" in sys.argv:
        lab.ebb("chaos", "down", "a-1")
    else:
        with (tops[0] / "ballast").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(tops[0]).free - 10 * MIB)
    began, seen = time.monotonic(), collections.Counter()
    while (age := time.monotonic() - began) < 80:
        link.send([("SET", random.choice(keys), value) for _ in range(10)])
        seen.update(link.read().split()[0] for _ in range(10))
        time.sleep(max(0, seen.total() * len(value) / (25 * MIB) - age))
    lab.show()
    lab.expect(not seen["OOM"], "no write gets OOM")
    free = [shutil.disk_usage(top).free // MIB for top in tops]
    lab.figure = f"{dict(seen)}, {len(lab.short_without([]))} shards lack a replica, and {free} MiB are free"
