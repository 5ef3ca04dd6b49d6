#!/usr/bin/env python3
"""A member that others stand in for keeps the room that it needs to free itself (docs/capacity.md: "Room that is kept free").

Another program leaves 40 MiB on a-1. Its replicas are rebuilt on a-2 at 1 MiB/s, while a client adds 8 MiB/s for 15 s.

--control writes nothing more.
"""

from bystanders import *

own_mounts()
with Lab() as lab:
    for host in ["a-1", "a-2", "b-1", "c-1"]:
        lab.disk(host, 900)
    lab.ebb("up", "--hosts", "a=2,b=1,c=1")
    lab.create(members=4, coordinators=3, shards=16, drainRate="1MiB")
    link, value, top = connect(lab), os.urandom(200_000), lab.home / "hosts" / "a-1" / "volumes"
    assert all(link.call("SET", f"key:{n}", value) == "OK" for n in range(300))
    time.sleep(3)
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(top).used + 40 * MIB}", top], check=True)
    time.sleep(3)
    least, seen = 40, collections.Counter()
    for n in range(600):
        if "--control" not in sys.argv:
            seen[link.call("SET", f"more:{n}", value).split()[0]] += 1
        least = min(least, shutil.disk_usage(top).free // MIB)
        time.sleep(0.025)
    lab.show()
    lab.expect(set(seen) <= {"OK"}, "every write is taken")
    lab.expect(least >= 20, "a-1 keeps half of its room")
    lab.figure = f"{dict(seen)}, and a-1 had {least} MiB free at the least"
