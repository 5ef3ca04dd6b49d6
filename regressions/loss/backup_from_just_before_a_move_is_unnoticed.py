#!/usr/bin/env python3
"""A home is stopped, backed up and moved to another path, where a key is overwritten. That disk is lost, and the backup is put back
where it was taken. The machine never reboots.

An old copy of a disk is noticed unless its host has rebooted, so it must not call itself safe and serve the old value.
With `--control` the home isn't moved.
The backup is put back twice: as files, which must be refused, and as a snapshot of the disk's blocks.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    put = lambda value: Client(lab.url).insist([("SET", "balance", value)], time.monotonic() + 15)[0]
    copy = lambda source, target: subprocess.run(["cp", "-a", source, target], check=True)
    first, backup = lab.home, lab.root / "backup"
    assert put("old") == "OK"
    lab.ebb("down")
    copy(first, backup)
    disk.snapshot()
    if "--control" not in sys.argv:
        lab.home = first.rename(lab.root / "moved")
        lab.homes.append(lab.home)
    lab.ebb("up")
    lab.converges(20)
    assert put("new") == "OK"
    time.sleep(7)
    lab.ebb("down")
    shutil.rmtree(lab.home)
    lab.home = first
    copy(backup, first)
    expect_refusal(lab)
    disk.roll_back()
    lab.ebb("up")
    time.sleep(5)
    lab.show()
    seen = Client(lab.url).insist([("GET", "balance")], time.monotonic() + 5)[0]
    status = lab.status()
    lab.expect(seen != b"old", f"the overwritten value is not served before `ebb recover` (got {seen!r})")
    lab.expect(status["safety"] != "safe", "`status` doesn't call the data safe")
    lab.figure = f"GET gave {seen!r}, and status says {status['state']}, {status['safety']}"
    lab.recover()
    lab.converges(30)
