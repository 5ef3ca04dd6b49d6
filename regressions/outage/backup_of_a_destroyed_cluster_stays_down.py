#!/usr/bin/env python3
"""A home is backed up. Three coordinators are then replaced, the cluster is destroyed, and the home is put back from the backup.

docs/adoption.md says that the cluster then runs again. With `--control` no member is replaced.
The backup is a snapshot of the disk's blocks.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=10, shards=16)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.ebb("down")
    disk.snapshot()
    lab.ebb("up")
    lab.converges(20, 10)
    if "--control" not in sys.argv:
        lab.ebb("replace", "db", *lab.status()["coordinators"][:3])
    lab.converges(40, 10)
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    assert lab.until(lambda: not list(lab.home.glob("hosts/*/volumes/db-*")), 20)
    time.sleep(1)
    lab.ebb("down")
    disk.roll_back()
    lab.ebb("up")
    runs = lab.converges(20)
    lab.figure = "the restored cluster runs" if runs else "the restored cluster needed `ebb recover`"
    if not runs:
        lab.recover()
        lab.converges(20)
