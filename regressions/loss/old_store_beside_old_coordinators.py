#!/usr/bin/env python3
"""Every member moves to three other machines, and the cluster takes more writes. The power fails. The first machines boot from
snapshots from before the move, with the store, and one member's volume is spoilt. The other three are late.

`ebb recover` must be refused while they are only away, and name them. No write may be lost once they return. With --control
they boot with the rest.
"""

from backups import *

own_mounts()
with Lab() as lab:
    lab.home = lab.homes[0] = lab.root / "disk" / "home"
    disk, old, new = Image(lab, lab.home.parent), ["a-1", "b-1", "c-1"], ["a-2", "b-2", "c-2"]
    lab.start("--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400", mib=1, members=3, coordinators=3, shards=4)
    boot_the_others = lambda: [lab.agent(name, name, name[0]) for name in new]
    agents, spoilt = boot_the_others(), pathlib.Path(lab.get("volumes")["db-3"]["path"])
    assert lab.until(lambda: len(lab.get("hosts")) == 6, 10)
    time.sleep(2)
    disk.snapshot()
    lab.ebb("retire", *old)
    assert lab.until(lambda: sorted(it["host"] for it in lab.get("volumes").values()) == new, 50, 0.5)
    lab.fill(1, "later")
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    [agent.kill() for agent in agents]
    for home in lab.homes:
        lab.ebb("down", home=home)
    disk.roll_back()
    for folder in filter(pathlib.Path.is_dir, list(spoilt.iterdir())):
        shutil.rmtree(folder)
    drop_marks(lab.root)
    lab.ebb("up")
    if "--control" not in sys.argv:
        assert lab.until(lambda: "ebb recover" in lab.complaints(), 30, 0.5)
        time.sleep(3)
        lab.show()
        lab.expect("loses nothing" not in lab.complaints(), "`status` promises nothing")
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.figure = f"recover exited {done.returncode}: {done.stderr.strip()}"
        lab.expect(done.returncode == 3 and all(name in done.stderr for name in new), "`ebb recover` awaits them")
    boot_the_others()
    time.sleep(5)
    lab.converges(50)
    lab.url = lab.json("endpoint", "db")["url"]
