#!/usr/bin/env python3
"""Each host's `volumes` is a mount of its own. Everything reboots, and three of five stay unmounted. A person runs `ebb recover`.

It must refuse, since the disks may have the only copies, and nothing may be put under the bare mount points. Once they are mounted,
every write must read back. With `--control` nobody runs it.
"""

from backups import *

own_mounts()
with Lab() as lab:
    hosts = [f"{zone}-1" for zone in "abcde"]
    disks = [Image(lab, lab.home / "hosts" / host / "volumes") for host in hosts[:3]]
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=2, members=10)
    lab.ebb("down")
    drop_marks(lab.root)
    for disk in disks:
        disk.detach()
    lab.expect(lab.ebb("up").stderr.count("is not mounted") == 3, "`ebb up` names the three disks")
    time.sleep(6)
    lab.show()
    if "--control" not in sys.argv:
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.expect(done.returncode == 3, f"`ebb recover` refuses: {done.stderr}")
    stray = [path for disk in disks for path in disk.path.iterdir()]
    lab.expect(not stray, "the mount points are empty")
    for disk in disks:
        disk.attach()
    lab.converges(30, 10)
    lab.figure = f"{len(stray)} folders were made under the mount points"
