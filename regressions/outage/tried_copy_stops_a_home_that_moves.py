#!/usr/bin/env python3
"""A copy of a stopped home is tried and removed. The home is then moved as `mv` does it between disks: copied, and deleted.

docs/adoption.md says that the folder that was copied can still run as it was, and that a home may come back at a new path.
With `--control` the copy isn't tried.
"""

from backups import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    copy = lambda source, target: subprocess.run(["cp", "-a", lab.root / source, lab.root / target], check=True)

    def up(name, is_copy=False):
        lab.home = lab.root / name
        lab.homes += [lab.home] * (lab.home not in lab.homes)
        up_from_copy(lab) if is_copy else lab.ebb("up")
        lab.url = lab.json("endpoint", "db")["url"]

    lab.ebb("down")
    if "--control" not in sys.argv:
        copy("home", "trial")
        up("trial", is_copy=True)
        lab.converges(20)
        lab.ebb("down")
        shutil.rmtree(lab.home)
    copy("home", "moved")
    shutil.rmtree(lab.root / "home")
    up("moved", is_copy=True)
    runs = lab.converges(25)
    lab.figure = "the real home runs" if runs else "the real home needed `ebb recover`"
    if not runs:
        lab.recover()
        lab.converges(20)
