#!/usr/bin/env python3
"""Each host's `volumes` folder is a mount of its own, as a data disk usually is. Needs root.

A shrink must converge, and the leavers' folders must be gone.
"""

from harness import *

own_mounts()
with Lab() as lab:
    hosts = [f"{zone}-{number}" for zone in "abc" for number in (1, 2)]
    for host in hosts:
        lab.disk(host, 2048)
    lab.start("--hosts", "a=2,b=2,c=2", members=6, coordinators=3)
    paths = [pathlib.Path(volume["path"]) for volume in lab.get("volumes").values()]
    lab.scale(3)
    lab.converges(20, members=3)
    left = sum(path.exists() for path in paths)
    lab.expect(left == 3, "the leavers' folders are gone")
    lab.figure = f"{left} folders are left, for 3 members"
