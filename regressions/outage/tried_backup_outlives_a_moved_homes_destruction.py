#!/usr/bin/env python3
"""A home that is put back after its cluster was destroyed runs again (docs/adoption.md).

A home is backed up, runs on, and is moved. Somebody tries the backup at a third path, and removes it. The real home's cluster is
destroyed, and the backup is put back where it was taken. With `--control` the backup isn't tried.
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

    put = lambda value: Client(lab.url).insist([("SET", "balance", value)], time.monotonic() + 15)[0]
    assert put("old") == "OK"
    lab.ebb("down")
    copy("home", "backup")
    up("home")
    assert put("new") == "OK"
    time.sleep(7)
    lab.ebb("down")
    lab.home.rename(lab.root / "moved")
    up("moved")
    lab.converges(20)
    lab.ebb("down")

    if "--control" not in sys.argv:
        copy("backup", "trial")
        up("trial", is_copy=True)
        time.sleep(3)
        lab.ebb("down")
        shutil.rmtree(lab.home)

    up("moved")
    lab.converges(20)
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    assert lab.until(lambda: not list(lab.home.glob("hosts/*/volumes/db-*")), 20)
    time.sleep(2)
    lab.ebb("down")
    shutil.rmtree(lab.home)
    copy("backup", "home")
    up("home", is_copy=True)
    runs = lab.converges(15)
    lab.figure = "it runs" if runs else "it needed `ebb recover`"
    if not runs:
        lab.recover()
        lab.converges(20)
