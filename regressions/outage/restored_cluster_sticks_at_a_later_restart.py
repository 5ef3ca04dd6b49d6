#!/usr/bin/env python3
"""After every pod is deleted nobody needs to act (docs/runbook.md), also in a cluster that was restored (docs/adoption.md).

A home is backed up. The cluster runs on, shrinks, and is destroyed by mistake. The home is put back, and the cluster converges as
`safe`. Every pod is then deleted several times, with no disk touched, and it must come back each time. With `--control` the
cluster doesn't shrink, so every host hears of the destruction.
The backup is a snapshot of the disk's blocks.
"""

from backups import *


def restart():
    lab.ebb("delete", "pods", "--all")
    return lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode == 0


own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.start("--hosts", "a=2,b=1,c=1,d=1,e=1", mib=1, members=6, shards=32)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.ebb("down")
    disk.snapshot()
    lab.ebb("up")
    for _ in range(3):
        assert restart()
    kept = dict(lab.filled)
    lab.fill(1, "later", 32)
    lab.filled = kept
    if "--control" not in sys.argv:
        lab.scale(5)
        lab.converges(30, 5)
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    assert lab.until(lambda: not list(lab.home.glob("hosts/*/volumes/db-*")), 20)
    time.sleep(1)
    lab.ebb("down")
    disk.roll_back()
    lab.ebb("up")
    lab.converges(20, 6)
    lab.writers.append(Writer(lab.url, "restored"))
    stuck = []
    for turn in range(1, 9):
        if not restart():
            lab.show()
            stuck.append(turn)
            lab.recover()
            lab.converges(20, 6)
        if len(stuck) == 3:
            break
    lab.expect(not stuck, "it comes back by itself each time")
    lab.figure = f"`ebb recover` was needed after these deletions of every pod: {stuck}"
