#!/usr/bin/env python3
"""A home is backed up, runs on, and is moved to another path. The cluster is destroyed there, and the backup is put back.

docs/adoption.md says that the cluster then runs again. With `--control` the home isn't moved.
The backup is a snapshot of the disk's blocks.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.ebb("down")
    disk.snapshot()
    lab.ebb("up")
    lab.converges(20)
    lab.ebb("down")
    if "--control" not in sys.argv:
        lab.home = lab.home.rename(lab.root / "moved")
        lab.homes.append(lab.home)
    lab.ebb("up")
    lab.converges(20)
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    assert lab.until(lambda: not list(lab.home.glob("hosts/*/volumes/db-*")), 20)
    time.sleep(1)
    lab.ebb("down")
    disk.roll_back()
    (lab.root / "home").rename(lab.home)
    lab.ebb("up")
    runs = lab.converges(20)
    lab.figure = "the restored cluster runs" if runs else "the restored cluster needed `ebb recover`"
    if not runs:
        lab.recover()
        lab.converges(20)
