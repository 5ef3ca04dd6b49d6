#!/usr/bin/env python3
"""A disk fails writes for a moment, so that members fail a sync, restart, and fail another. Needs root.

Three members keep their volumes on one ext4. It fails during one 20 kB write, and recovers. Clients write on.
Then comes an orderly reboot: `ebb down`, unmount, mount, `ebb up`.

The cluster must converge with no `ebb recover`, and every acknowledged write must read back.
"""

from disks import *

own_mounts()
with Lab() as lab:
    disk = FlakyDisk(lab, ["a-1", "b-1", "c-1"])
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=3, volumeSize="512MiB")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(100 * 32 / MIB, "before", size=32)
    client = Client(lab.url, 0.5)
    client.call("GET", "in-flight")
    time.sleep(1)
    with disk.failing():
        reply = client.call("SET", "in-flight", b"x" * 20000)
        lab.until(lambda: min(restarts(lab).values()) >= 3, 2, 0.02)
    lab.expect(reply != "OK", f"the write that met the fault is not acknowledged ({reply})")
    time.sleep(2)
    failed = restarts(lab)
    lab.say(f"restarts: {failed}")
    disk.revive()
    lab.converges(30)
    lab.expect(not lab.fill(100 * 32 / MIB, "after", size=32, patience=10), "writes pass once the disk has recovered")
    lab.load(0)
    stop_writers(lab)
    lab.show()
    disk.reboot()
    lab.say("rebooted")
    lab.converges(20)
    keys = [key for key in lab.filled if key.startswith("after")]
    seen = Client(lab.url).insist([("GET", key) for key in keys], time.monotonic() + 5)
    kept = sum(value == value_of(key, 32) for key, value in zip(keys, seen))
    lab.expect(kept == len(keys), "the writes acknowledged after the fault survive the reboot")
    lab.figure = (
        f"{kept} of {len(keys)} writes acknowledged after the fault read back after a reboot "
        f"({min(failed.values())} to {max(failed.values())} restarts a member)"
    )
