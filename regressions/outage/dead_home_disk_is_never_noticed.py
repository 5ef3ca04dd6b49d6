#!/usr/bin/env python3
"""A host whose disk fails is named by `status`, its member is replaced, and the cluster converges (docs/capacity.md, promise 5).

A storage machine has its whole home on one disk, as docs/deploy.md sets it up. That disk begins to fail every call with EIO, as
ext4 and XFS do once they have shut down, and the agent runs on. With --control only the `volumes` folder is on the disk that fails.
"""

from backups import Image
from harness import *

own_mounts()

with Lab() as lab:
    home = lab.root / "a"
    home.mkdir(mode=0o700)
    disk = Image(lab, home / "hosts" / "a-1" / "volumes" if "--control" in sys.argv else home, mib=2048)
    disk.path.chmod(0o700)
    lab.ebb("up", "--hosts", "b=1,c=1,d=1,e=1")
    lab.agent("a", "a-1", "a")
    lab.until(lambda: len(lab.get("hosts")) == 5, 10)
    lab.create(members=5, replaceAfter="10s")
    lab.agent("spare", "a-2", "a")
    lab.until(lambda: len(lab.get("hosts")) == 6, 10)
    lab.load(1)

    disk.cut_power()
    lab.expect(lab.until(lambda: "disk of host a-1" in lab.complaints(), 25, 0.5), "`status` names the host's disk")
    lab.expect(
        lab.until(lambda: any("destroyed" in it for it in lab.stages().values()), 30, 0.5), "its member is replaced"
    )
    lab.converges(40)
    proofs = sum(event["reason"] == "ProofRenewed" for event in lab.json("events"))

    lab.ebb("apply", "-f", "-", stdin=lab.spec("next", members=5))
    placed = lambda: [it["host"] for it in lab.json("get", "volumes") if (it["cluster"], it["zone"]) == ("next", "a")]
    lab.expect(lab.until(placed, 10) == ["a-2"], f"a new cluster's member goes on the sound host: {placed()}")
    lab.figure = f"db is {lab.status()['state']} after {proofs} further proofs, and the new member is on {placed()}"
