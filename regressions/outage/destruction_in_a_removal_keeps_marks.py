#!/usr/bin/env python3
"""A home that is put back after its cluster was destroyed runs again (docs/adoption.md), if every host saw the destruction.

A home is backed up. The cluster runs on and shrinks. The leaver's agent stands still for a moment, so its folder is still there when
the cluster is destroyed. The agent goes on and removes the folder. The home is put back, and the cluster must converge.

With `--control` the agent goes on before the cluster is destroyed.
The backup is a snapshot of the disk's blocks.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.ebb("up", "--hosts", "a=2,b=1,c=1,d=1,e=1")
    lab.create(members=6, shards=8)
    lab.ebb("down")
    disk.snapshot()
    lab.ebb("up")
    for _ in range(3):
        lab.converges(20)
        lab.ebb("delete", "pods", "--all")
    lab.converges(20)
    lab.ebb("pause", "db")
    (leaver,) = lab.scale(5)
    volume = lab.get("volumes")[leaver]
    agent = lab.get("hosts")[volume["host"]]["pid"]
    os.kill(agent, signal.SIGSTOP)
    try:
        lab.ebb("resume", "db")
        assert lab.until(lambda: "destroyed" in lab.stages()[leaver], 30)
        if "--control" in sys.argv:
            os.kill(agent, signal.SIGCONT)
            assert lab.until(lambda: not os.path.exists(volume["path"]), 20)
            time.sleep(1)
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
        lab.say("destroyed")
    finally:
        os.kill(agent, signal.SIGCONT)
    assert lab.until(lambda: not list(lab.home.glob("hosts/*/volumes/db-*")), 20)
    time.sleep(2)
    lab.ebb("down")
    disk.roll_back()
    lab.ebb("up")
    time.sleep(2)
    lab.figure = "it runs" if lab.converges(15, 6) else "it waits for `ebb recover`"
