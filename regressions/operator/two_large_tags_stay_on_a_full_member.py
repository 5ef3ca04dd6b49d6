#!/usr/bin/env python3
"""docs/capacity.md: at 85%, "data moves to members with more room".

Nine members are in three zones. Three hash tags each hold 45% of a volume, and two of them share a member, so another in its
zone has none. Within 40 s no member may have two. With --control there are only the two tags that share no member.
"""

from harness import *


def holders(tags: list[str], shards: list[dict]) -> set[str]:
    own = [it for it in shards for tag in tags if it["slots"][0] <= slot(tag) <= it["slots"][1]]
    return {replica["member"] for shard in own for replica in shard["replicas"]}


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=9, coordinators=3, shards=64, volumeSize="60MiB")
    lab.url, shards, tags = lab.json("endpoint", "db")["url"], lab.json("shards", "db"), []
    for _ in range(2 if "--control" in sys.argv else 3):
        tags.append(max((f"{{tenant{n}}}" for n in range(999)), key=lambda tag: len(holders([*tags, tag], shards))))
        assert lab.fill(27, tags[-1]) == 0
    are_apart = lab.until(lambda: len(holders(tags, lab.json("shards", "db"))) == 3 * len(tags), 40, 1)
    lab.expect(are_apart, "no member has two of the tags")
    sizes = {name: (it["bytes"] // MIB, len(lab.shards_of(name))) for name, it in lab.members().items()}
    lab.figure = f"(MiB, shards) go from {min(sizes.values())} to {max(sizes.values())}"
