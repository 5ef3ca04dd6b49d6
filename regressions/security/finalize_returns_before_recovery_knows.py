#!/usr/bin/env python3
"""An upgrade from the release before (EBB_PREVIOUS) is finalized, and a script copies `recovery` as soon as that has exited 0.

"Copy `recovery` again then, so that a rebuilt control machine knows of it" (docs/security.md). With --control it waits 3 s first.
"""

import harness
from harness import *

with Lab() as lab:
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "90s")
    harness.EBB, file = EBB, lab.home / "recovery"
    before = file.read_bytes()
    lab.ebb("upgrade", "--finalize")
    if "--control" in sys.argv:
        time.sleep(3)
    copy = file.read_bytes()
    assert lab.until(lambda: file.read_bytes() != before, 20), "the file never notes the finalize"
    knows = lab.expect(copy != before, "the copy differs from the file of before the finalize")
    lab.figure = f"the copy knows of the finalize: {knows}"
