#!/usr/bin/env python3
"""A host dies for good with its zone's only member, and the orchestrator's store is lost. The zone has another, empty host.

Once the member has been down for `replaceAfter` it must be replaced, as it is with `--control`, where the store isn't lost.
There are 3 members in 3 zones, so no write is taken meanwhile. With `--five` there are 5 in 5 zones, with the default coordinators.
"""

from harness import *

control, zones = "--control" in sys.argv, "abcde" if "--five" in sys.argv else "abc"
with Lab() as lab:
    lab.start(
        "--hosts",
        ",".join(f"{zone}=2" for zone in zones),
        mib=2,
        members=len(zones),
        coordinators=len(zones),
        replaceAfter="10s",
    )
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("chaos", "down", next(path for path in lab.home.glob("hosts/c-*/volumes/db-*")).parent.parent.name)
    if not control:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(3)
    lab.converges(60, len(zones))
    shards = lab.status()["shards"]
    lab.figure = f"{shards['writable']} of {shards['total']} shards take writes, {lab.status()['state']}"
