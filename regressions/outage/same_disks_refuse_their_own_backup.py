#!/usr/bin/env python3
"""A cluster takes writes on disks that are two thirds full, with no warning. It is backed up, and then destroyed by mistake.

Its backup must be restored on the same disks, which are now empty and have just held that data. With --control it has less data.
"""

from harness import *

DATA = 100 if "--control" in sys.argv else 170

own_mounts()
with Lab() as lab:
    signal.alarm(240)
    for host in ("a-1", "b-1", "c-1"):
        lab.disk(host, 420)
    lab.start("--hosts", "a=1,b=1,c=1", mib=DATA, members=3, coordinators=3)
    place = f"file://{lab.root}/backups"
    lab.ebb("backup", "create", "db", "--to", place)
    lab.show()
    lab.say(lab.read_back())
    assert not lab.errors().get("OOM") and sum(lab.filled.values()) == DATA * MIB
    lab.writers.clear()
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    assert lab.until(lambda: not lab.get("volumes"), 30)
    time.sleep(8)
    done = lab.ebb("restore", "db", "--from", place, check=False)
    lab.figure = f"restore exits {done.returncode}: {done.stderr.strip()}"
    if lab.expect(done.returncode == 0, "the restore is accepted") and lab.converges(60):
        client, keys = Client(lab.json("endpoint", "db")["url"], 10), list(lab.filled)[::50]
        found = client.insist([("GET", key) for key in keys], time.monotonic() + 20)
        lab.expect(found == [value_of(key, 8192) for key in keys], "it has the data")
