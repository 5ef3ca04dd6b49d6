#!/usr/bin/env python3
"""A home comes up again after an upgrade and a reboot. A gateway's optional second port must not take one that is needed.

The build in EBB_OLD runs 12 members on 3 hosts in the 16 ports that they, 3 gateways and the endpoint need. Then `ebb down`, a
reboot, which empties /dev/shm, and `ebb up` with the new build. Each of them must listen again. --control leaves the reboot out,
and --new makes the home with the new build.
"""

import harness
from harness import *

own_mounts()
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
NEW, MEMORY = harness.EBB, pathlib.Path(f"/dev/shm/ebb-{os.geteuid()}")


def ports():
    owners = [os.readlink(link).removeprefix(str(lab.home)) for link in (MEMORY / "ports").iterdir()]
    return dict(
        collections.Counter(next((kind for kind in ["endpoint", "gateway"] if kind in it), "member") for it in owners)
    )


with Lab() as lab:
    harness.EBB = NEW if "--new" in sys.argv else os.environ["EBB_OLD"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", "7000-7015")
    lab.create(members=12, coordinators=3)
    before = ports()
    lab.ebb("down")
    if "--control" not in sys.argv:
        shutil.rmtree(MEMORY)
    harness.EBB = NEW
    lab.ebb("up", "--convert")
    lab.converges(20)
    time.sleep(3)
    after = ports()
    lab.figure = f"ports held: {before} before, {after} after; {lab.complaints()[:300]}"
    lab.expect(after.get("member") == 12 and after.get("gateway", 0) >= 3, "every member and gateway has a port")
