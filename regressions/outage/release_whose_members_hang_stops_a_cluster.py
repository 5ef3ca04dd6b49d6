#!/usr/bin/env python3
# Expected to fail
"""A release whose members hang as they start is rolled back before its first cluster has been down for 15 s.

docs/upgrades.md: a cluster's clients "wait for about a second". The release is EBB_NEXT, with a line that makes it faulty.

--control uses a sound release, and rolls it back by hand.
"""

from harness import *

with Lab() as lab:
    signal.alarm(250)
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    program = pathlib.Path(shutil.copy(os.environ["EBB_NEXT"], lab.root / "next"))
    with program.open("a") as file:
        file.write("" if "--control" in sys.argv else "\nfault: hang member")
    lab.ebb("upgrade", "--to", program, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "150s", check=False)
    lab.ebb("upgrade", "--rollback")
    lab.ebb("wait", "--all", "--timeout", "60s")
    lab.converges(30)
    time.sleep(2)
    stall = max(writer.stall for writer in lab.writers)
    lab.expect(stall < 15, "writes go on within 15 s")
    lab.figure = f"writes stood still for {stall:.0f} s"
