#!/usr/bin/env python3
"""A home is backed up, overwrites a key, and is moved. Somebody tries the backup at a third path, and destroys that trial's cluster.
The real home runs on, is lost, and the backup is put back where it was taken. The machine never reboots.

An old copy of a disk is noticed unless its host has rebooted, so it must not call itself safe and serve the old value.
With `--control` the trial's folder is removed without `--destroy-data`.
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
    copy = lambda source, target: subprocess.run(["cp", "-a", lab.root / source, lab.root / target], check=True)

    def up(name, is_copy=False):
        lab.home = lab.root / name
        lab.homes += [lab.home] * (lab.home not in lab.homes)
        up_from_copy(lab) if is_copy else lab.ebb("up")
        lab.url = lab.json("endpoint", "db")["url"]

    put = lambda value: Client(lab.url).insist([("SET", "balance", value)], time.monotonic() + 15)[0]
    assert put("old") == "OK"
    lab.ebb("down")
    copy("home", "backup")
    disk.snapshot()
    up("home")
    assert put("new") == "OK"
    time.sleep(7)
    lab.ebb("down")
    lab.home.rename(lab.root / "moved")
    up("moved")
    lab.converges(20)
    lab.ebb("down")

    copy("backup", "trial")
    up("trial", is_copy=True)
    time.sleep(3)
    if "--control" not in sys.argv:
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
        assert lab.until(lambda: not list(lab.home.glob("hosts/*/volumes/db-*")), 20)
        time.sleep(1)
    lab.ebb("down")
    shutil.rmtree(lab.home)

    up("moved")
    lab.converges(20)
    lab.ebb("down")
    shutil.rmtree(lab.home)
    copy("backup", "home")
    lab.home = lab.root / "home"
    expect_refusal(lab)
    disk.roll_back()
    up("home")
    time.sleep(5)
    lab.show()
    seen = Client(lab.url).insist([("GET", "balance")], time.monotonic() + 5)[0]
    status = lab.status()
    lab.expect(seen != b"old", f"the overwritten value is not served before `ebb recover` (got {seen!r})")
    lab.expect(status["safety"] != "safe", "`status` doesn't call the data safe")
    lab.figure = f"GET gave {seen!r}, and status says {status['state']}, {status['safety']}"
    lab.recover()
    lab.converges(30)
