#!/usr/bin/env python3
"""A home is backed up and moved. While it is stopped, somebody starts the backup at a third path, and removes it. One of the real home's
three disks is then lost. The machine never reboots.

Two sound logs of three bring the coordinators back without a person. With `--control` the backup isn't tried.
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
    lab.home.rename(lab.root / "moved")
    up("moved")
    lab.converges(20)
    lab.ebb("down")
    if "--control" not in sys.argv:
        copy("backup", "trial")
        up("trial", is_copy=True)
        time.sleep(4)
        lab.ebb("down")
        shutil.rmtree(lab.home)
    shutil.rmtree(next((lab.root / "moved").glob("hosts/c-1/volumes/db-*")))
    up("moved")
    runs = lab.converges(25)
    lab.figure = "the real home runs" if runs else "the real home needed `ebb recover`"
    if not runs:
        lab.recover()
        lab.converges(20)
