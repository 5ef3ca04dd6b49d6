#!/usr/bin/env python3
"""A cluster that the last release placed has no cells. Its shrink must still cut few replica sets, and add none.

EBB_PREVIOUS creates 90 members with 2,048 shards, and is upgraded. That must move no shard. In the shrink to 54, the shards
that the leavers held may have 1.5 replicas for each one that moves. The proof reads them all.

--control creates the cluster with this release.
"""

import harness
from harness import *

NEW = EBB


def replica_sets() -> list[frozenset[str]]:
    return [frozenset(replica["member"] for replica in shard["replicas"]) for shard in lab.json("shards", "db")]


with Lab() as lab:
    is_upgraded = "--control" not in sys.argv
    harness.EBB = os.environ["EBB_PREVIOUS"] if is_upgraded else NEW
    lab.ebb("up", "--hosts", "a=18,b=18,c=18,d=18,e=18")
    lab.create(members=90, shards=2048)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(50)
    placed = replica_sets()
    if is_upgraded:
        lab.ebb("upgrade", "--to", NEW, "--soak", "0s")
        harness.EBB = NEW
        lab.ebb("wait", "--all", "--timeout", "200s")
    lab.expect(lab.until(lambda: replica_sets() == placed, 20), "the upgrade moves no shard")
    leavers = set(lab.scale(54))
    lab.converges(120, members=54)
    after = replica_sets()
    read = sum(3 for members in placed if members & leavers) / sum(len(members & leavers) for members in placed)
    lab.expect(read <= 1.5, "the leavers share few shards with those that stay")
    lab.expect(len(set(after)) <= len(set(placed)), "the shards stay on few sets")
    lab.figure = f"{len(set(placed))} sets became {len(set(after))}, with {read:.2f} replicas read for each one moved"
