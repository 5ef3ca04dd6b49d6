#!/usr/bin/env python3
"""A shrink is cancelled while its leavers are `drained` and their first proof is under way. Syncs take 600 ms, which
makes that moment long enough to aim at.

Leavers that are not yet `verified` stay, and the cancel names them as staying. So none of those may be destroyed.
With `--control` the cancel comes while they are `excluded`.
"""

from harness import *

stage = "excluded" if "--control" in sys.argv else "drained"
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=1,d=1,e=1", mib=1, members=7, shards=8)
    lab.ebb("chaos", "slow", "a", "b", "c", "d", "e", "--disk", "600ms")
    time.sleep(3)
    leavers = lab.scale(5)
    if not lab.until(lambda: any(it[-1] == stage for it in lab.stages().values()), 60, 0.02):
        raise RuntimeError(f"no leaver was seen {stage}")
    staying = lab.json("cancel", "db")["clusters"][0]["staying"]
    lab.say(
        f"the cancel says that {staying} stay; the ledger has { {name: it[-1] for name, it in lab.stages().items()} }"
    )
    time.sleep(4)
    lab.ebb("chaos", "heal")
    lab.converges(60, 7)
    gone = [name for name in staying if "destroyed" in lab.stages()[name]]
    lab.expect(not gone, f"those members stay {gone or ''}".strip())
    lab.figure = f"{len(gone)} of {len(staying)} members that were to stay are destroyed"
