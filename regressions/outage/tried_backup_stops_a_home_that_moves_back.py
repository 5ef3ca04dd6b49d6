#!/usr/bin/env python3
"""A home is backed up and renamed. While it is stopped, somebody recovers the backup at a third path, and removes it. The real home is
then renamed back. It is the same folder throughout, and has every write.

It must run without `ebb recover` (docs/adoption.md). With `--control` the backup isn't tried.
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
    copy("home", "backup")
    moved = lab.home.rename(lab.root / "moved")
    up("moved")
    lab.converges(20)
    lab.ebb("down")
    if "--control" not in sys.argv:
        copy("backup", "trial")
        up("trial", is_copy=True)
        time.sleep(4)
        lab.recover()
        lab.converges(20)
        lab.ebb("down")
        shutil.rmtree(lab.home)
    moved.rename(lab.root / "home")
    up("home")
    runs = lab.converges(25)
    lab.figure = "the real home runs" if runs else "the real home needed `ebb recover`"
    if not runs:
        lab.recover()
        lab.converges(20)
