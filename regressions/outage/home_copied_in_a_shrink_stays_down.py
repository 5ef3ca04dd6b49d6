#!/usr/bin/env python3
"""A running home is copied file by file, under load and in the middle of a shrink. The original is then lost.

`ebb up --from-copy` must bring back every write from before the copy, and the shrink must end. With `--control` it is stopped first.
"""

from backups import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=24, members=10, shards=20, drainRate="1MiB")
    lab.scale(5)
    time.sleep(2)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    meanwhile = Writer(lab.url, "meanwhile")
    if "--control" in sys.argv:
        lab.ebb("down")
    # It complains of files that went while it ran.
    subprocess.run(["cp", "-a", lab.home, lab.root / "backup"])
    meanwhile.stop.set()
    lab.ebb("down")
    shutil.rmtree(lab.home)
    (lab.root / "backup").rename(lab.home)
    volumes = len(list(lab.home.glob("hosts/*/volumes/db-*")))
    lab.expect(volumes > 5, "the copy is from the middle of the shrink")
    up_from_copy(lab)
    lab.converges(90, 5)
    lab.figure = f"the copy had {volumes} volumes"
