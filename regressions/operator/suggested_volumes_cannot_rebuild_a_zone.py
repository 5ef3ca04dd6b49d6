#!/usr/bin/env python3
"""docs/capacity.md: Ebb refuses a shrink unless the cluster could then rebuild a lost zone, and names a size that works.

10 members are asked for a `volumeSize` that is just too small for the data. The refusal names more members with that size,
and that request must leave the room to rebuild a zone. With --control the size is large enough.
"""

import re

from harness import *

with Lab() as lab:
    lab.start(mib=64, members=10, shards=256)
    plan = lambda *words: lab.json(*words, "--dry-run")["clusters"][0]
    stored = lambda: sum(it["bytes"] or 0 for it in lab.members().values())
    assert lab.until(lambda: stored() >= 3 * 64 * MIB, 30)
    fullness = 0.5 if "--control" in sys.argv else 0.82
    words = ["scale", "db", "--volume-size", f"{int(stored() / 10 / fullness)}B"]
    if refusal := lab.ebb(*words, "--dry-run", check=False).stderr:
        lab.say(refusal.strip())
        words = re.search(r"`ebb (scale db [^`]*)`", refusal)[1].split()
    rebuild = plan(*words)["toleranceAfter"]["rebuild"]
    lab.figure = f"{' '.join(words[2:])} would be {rebuild['fullness']:.0%} full with a zone lost"
    lab.expect(rebuild["fits"], "a lost zone could be rebuilt")
