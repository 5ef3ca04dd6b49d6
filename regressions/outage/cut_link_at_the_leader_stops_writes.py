#!/usr/bin/env python3
"""If nothing passes between two members, the third replica leads their shards, and `status` names the link (H4, docs/health.md).

Three members in three zones. One end of the cut link leads the coordinators, as it does for two of the three links.
With --control neither does.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    leader = lab.status()["coordinatorHealth"]["leader"]
    one, other = (member for member in lab.members() if member != leader)
    lab.ebb("chaos", "partition", one, "--from", other if "--control" in sys.argv else leader)
    time.sleep(50)
    before = lab.acked()
    time.sleep(10)
    lab.show()
    lab.figure = f"{lab.acked() - before} writes were acknowledged between 50 and 60 s into the cut"
    lab.expect(lab.acked() > before, "writes go on")
    lab.ebb("chaos", "heal")
