#!/usr/bin/env python3
# Expected to fail
"""A key's life runs on unless all three of its shard's machines restart together (docs/clients.md, Expiry).

Locks of 20 s share their tables with pages of a day. Two of three machines restart together, and the cluster is whole again
long before the locks end. They are read 10 s after their end.
--control restarts only Ebb on those two, so that the kernels keep their boot ids.
"""

import uuid

from harness import *

own_mounts()
LOCKS, BOOT_ID = [f"lock:{n}" for n in range(60)], "/proc/sys/kernel/random/boot_id"


def run(commands):
    return client.insist(commands, time.monotonic() + 20)


def held():
    return run([("GET", lock) for lock in LOCKS]).count(b"held")


def restart(zones, new_boot):
    """A member reads the boot id only when it starts."""
    lab.ebb("chaos", "down", *zones)
    if new_boot:
        lab.ebb("chaos", "drop-marks", *zones)
        boot.write_text(f"{new_boot}\n")
    time.sleep(3)
    lab.ebb("chaos", "revive", *zones)
    assert lab.converges(20)


with Lab() as lab:
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", boot, BOOT_ID], check=True)
    lab.mounts.append(BOOT_ID)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=24)
    client = Client(lab.json("endpoint", "db")["url"], 30)
    # Each failover leaves a shard's time a little behind the time of day, as in any cluster with a past.
    assert set(run([("SET", f"session:{n}", 1, "EX", 86400) for n in range(300)])) == {"OK"}
    for zone in "abc":
        restart(zone, uuid.UUID(int=1))
    time.sleep(2)

    assert set(run([("SET", lock, "held", "EX", 20) for lock in LOCKS])) == {"OK"}
    end = time.monotonic() + 20
    for lot in range(70):
        assert set(run([("SET", f"page:{lot}:{n}", os.urandom(100_000), "EX", 86400) for n in range(20)])) == {"OK"}
    restart("ab", None if "--control" in sys.argv else uuid.UUID(int=2))
    time.sleep(max(5, end + 10 - time.monotonic()))

    lab.figure = f"{(count := held())} of {len(LOCKS)} locks were there {time.monotonic() - end:.0f} s after their end"
    lab.expect(not count, f"every lock has expired: {lab.figure}")
    if lab.until(lambda: not held(), 60, 1):
        lab.say(f"none is left {time.monotonic() - end:.0f} s after their end")
