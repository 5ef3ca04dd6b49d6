#!/usr/bin/env python3
"""A new host with an earlier release fetches the installation's program (docs/upgrades.md). A refusal would do too.

An installation begins with this release. A machine whose image still has the one before (EBB_PREVIOUS) joins, to replace a host that
is then retired. With --control the installation began with the release before, and was upgraded and finalized.
"""

import harness
from harness import *

LAST = os.path.abspath(os.environ["EBB_PREVIOUS"])
with Lab() as lab:
    harness.EBB = LAST if "--control" in sys.argv else EBB
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    if "--control" in sys.argv:
        lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
        lab.ebb("wait", "--all", "--timeout", "60s")
        assert lab.until(lambda: not lab.ebb("upgrade", "--finalize", check=False).returncode, 20, 1)
        time.sleep(3)
    harness.EBB = LAST
    agent = lab.agent("machine", "c-2", "c", "127.0.0.2")
    harness.EBB = EBB
    time.sleep(10)
    versions = {name: host["version"] for name, host in lab.get("hosts").items()}
    lab.figure = str(versions)
    lab.show()
    if "c-2" in versions:
        lab.ebb("retire", "c-1")
        if not lab.converges(30):
            lab.say(lab.ebb("logs", "db-4", check=False).stdout[-700:])
