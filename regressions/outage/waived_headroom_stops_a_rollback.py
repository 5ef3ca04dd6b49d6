#!/usr/bin/env python3
"""docs/upgrades.md: "Until you finalize, the new release writes only what the old one can read."

0.5.0 (EBB_PREVIOUS) is upgraded, and a spec with `headroom: none` is applied, as a refused shrink suggests. It must be
refused, and a rollback must work. After another upgrade and its finalize, the spec must be accepted.
With --control it is applied only then.
"""

import harness
from harness import *

NEW = EBB

with Lab() as lab:
    signal.alarm(280)
    waive = lambda: lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, shards=4, headroom="none"), check=False)
    harness.EBB = shutil.copy(os.environ["EBB_PREVIOUS"], lab.root / "ebb")
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, shards=4)
    harness.EBB = NEW

    def upgrade():
        lab.ebb("upgrade", "--to", NEW, "--soak", "1s")
        lab.ebb("wait", "--all", "--timeout", "90s")

    upgrade()
    if "--control" not in sys.argv:
        done = waive()
        lab.expect(done.returncode == 3 and "--finalize" in done.stderr, f"it is refused: {done.stderr.strip()}")
    lab.ebb("upgrade", "--rollback")
    lab.ebb("wait", "--all", "--timeout", "90s")
    versions = {row["version"].split("+")[0] for kind in ("controllers", "pods") for row in lab.get(kind).values()}
    lab.expect(versions == {"0.5.0"}, "everything runs 0.5.0 again")
    upgrade()
    lab.ebb("upgrade", "--finalize")
    done = waive()
    lab.expect(done.returncode == 0, f"it is accepted as soon as the finalize has returned {done.stderr}".strip())
    lab.figure = f"the rollback left {versions}"
