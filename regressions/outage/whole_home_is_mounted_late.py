#!/usr/bin/env python3
"""The whole home is a mount, which comes after `ebb up` has begun a new installation in the bare mount point.

The next `ebb up` must start the real one. With `--control` an `ebb down` comes first.
"""

from harness import *

own_mounts()
with Lab() as lab:
    lab.mount(lab.root / "disk", "-t", "tmpfs", "-o", "mode=700", "tmpfs")
    lab.mount(lab.home, "--bind", lab.root / "disk")
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    lab.ebb("down")
    subprocess.run(["umount", lab.mounts.pop()], check=True)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.mount(lab.home, "--bind", lab.root / "disk")
    if "--control" in sys.argv:
        lab.ebb("down")
    if not lab.expect(not lab.ebb("up", check=False).returncode, "`ebb up` starts the real home"):
        lab.ebb("down")
        lab.ebb("up")
    lab.converges(20)
    lab.figure = "it needed `ebb down`" if lab.failures else "it runs"
