#!/usr/bin/env python3
"""An empty host is retired and taken back, and the store is backed up. The store is lost, and the host is retired again. Then the
backup is put back.

The host must stay retired (docs/adoption.md). With `--control` the store isn't lost in between.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    store = lab.home / "orchestrator" / "store.redb"
    (empty,) = set(lab.get("hosts")) - {it["host"] for it in lab.get("volumes").values()}

    def restart(meanwhile):
        time.sleep(2)
        lab.ebb("down")
        meanwhile()
        lab.ebb("up")
        time.sleep(3)

    lab.ebb("retire", empty)
    lab.ebb("retire", "--undo", empty)
    restart(lambda: shutil.copy(store, lab.root / "backup"))
    restart(lambda: "--control" in sys.argv or store.unlink())
    lab.ebb("retire", empty)
    restart(lambda: shutil.copy(lab.root / "backup", store))
    retiring = lab.get("hosts")[empty]["retiring"]
    lab.expect(retiring, f"{empty} is still retired")
    lab.figure = f"retiring is {retiring}"
