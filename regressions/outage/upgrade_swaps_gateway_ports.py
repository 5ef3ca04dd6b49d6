#!/usr/bin/env python3
"""A gateway keeps its port for the cluster's life, because clients remember it (docs/deploy.md), also through an upgrade.

The build in EBB_OLD runs 4 clusters on 5 hosts, in a range with room for every second port. An idle redis-py client of each stays
open. Then `ebb down`, a reboot, which empties /dev/shm, and `ebb up` with the new build. No gateway's or endpoint's port may pass to
another owner, and each client must work again. --control leaves the reboot out.
"""

import harness
import redis
from harness import *

own_mounts()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", "/dev/shm"], check=True)
NEW, MEMORY = harness.EBB, pathlib.Path(f"/dev/shm/ebb-{os.geteuid()}")
NAMES, KEYS = ["db", "c2", "c3", "c4"], [f"key:{n}" for n in range(100)]


def owners():
    return {link.name: os.readlink(link).removeprefix(str(lab.home)) for link in (MEMORY / "ports").iterdir()}


def failures(client):
    errors = collections.Counter()
    for key in KEYS:
        try:
            assert client.get(key) == b"v"
        except Exception as error:
            errors[type(error).__name__] += 1
    return dict(errors)


with Lab() as lab:
    harness.EBB = os.environ["EBB_OLD"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--ports", "7000-7089")
    for name in NAMES:
        lab.create(name, members=5, coordinators=3)
    time.sleep(2)
    clients = {name: redis.RedisCluster.from_url(lab.json("endpoint", name)["url"]) for name in NAMES}
    for client in clients.values():
        client.mset_nonatomic(dict.fromkeys(KEYS, "v"))
    before = {port: owner for port, owner in owners().items() if "/ports/" in owner}
    lab.ebb("down")
    if "--control" not in sys.argv:
        shutil.rmtree(MEMORY)
    harness.EBB = NEW
    lab.ebb("up", "--convert")
    for name in NAMES:
        lab.ebb("wait", name, "--timeout", "30s")
    time.sleep(3)
    after = owners()
    moved = {port: (owner, after.get(port)) for port, owner in before.items() if after.get(port) != owner}
    lab.expect(not moved, f"every port stays with its owner {moved}")
    for _ in range(3):
        broken = {name: errors for name, client in clients.items() if (errors := failures(client))}
        time.sleep(3)
    lab.expect(not broken, "every client works again")
    lab.figure = f"{len(moved)} of {len(before)} ports changed hands; failures of 100 GETs, at the third try: {broken}"
