#!/usr/bin/env python3
"""One bit flips in the root key in the control machine's `recovery` file, and the orchestrator restarts.

Either that is noticed, or a request that then exits 0 must stand when the store is lost, and the admin's sound copy of
`recovery` is put back as the runbook says. With --control no bit flips.
"""

import re

from harness import *

with Lab() as lab:
    spec = {"members": 3, "coordinators": 3, "shards": 4}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**spec)
    file = lab.home / "recovery"
    sound = file.read_bytes()
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        flipped = bytearray(sound)
        flipped[re.search(rb'"root_?[kK]ey": \[\s*\d+', sound).end() - 1] ^= 1
        file.write_bytes(flipped)
    if (done := lab.ebb("up", check=False)).returncode:
        lab.say(f"it is noticed: {done.stderr}")
        lab.ebb("chaos", "kill", "orchestrator")
        file.write_bytes(sound)
        lab.ebb("up")
    lab.create(**spec, deletionProtection=True)
    lab.say(f"the protection was saved, and status complains of {lab.complaints()}")

    lab.ebb("chaos", "kill", "orchestrator")
    (lab.home / "orchestrator" / "store.redb").unlink()
    file.write_bytes(sound)
    lab.ebb("up")
    clusters = lab.until(lambda: lab.json("get", "clusters"), 20)
    if lab.expect(clusters, "the cluster is adopted"):
        lab.converges(30)
        lab.expect(lab.json("get", "clusters")[0]["spec"].get("deletionProtection"), "its protection stands")
    lab.say(lab.ebb("events").stdout)
    lab.figure = f"{len(clusters)} of 1 clusters are adopted"
