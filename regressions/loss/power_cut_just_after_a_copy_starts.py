#!/usr/bin/env python3
"""A stopped home is copied to another disk and started with `--from-copy`. It takes writes, and the power fails before the kernel
has written the copied files back, which by default takes about 30 s.

Every write that the copy acknowledged must survive. With --control `sync` follows the copy.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root / "disk", mib=16384)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1)
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, disk.path], check=True)
    lab.home = disk.path / "home"
    lab.homes.append(lab.home)
    if "--control" in sys.argv:
        subprocess.run(["sync", "--file-system", disk.path], check=True)
    lab.ebb("up", "--from-copy")
    lab.converges(40)
    assert not lab.fill(1, "later")
    lab.ebb("chaos", "kill", "all")
    disk.cut_power()
    disk.detach()
    disk.attach()
    drop_marks(lab.root)
    empty = {it.name for it in lab.home.rglob("*") if it.is_file() and not it.stat().st_size and "stamp" not in it.name}
    lab.say(f"files that are now empty: {sorted(empty)}")
    lab.say(lab.ebb("up", check=False).stderr)
    found = Client(lab.url).insist([("GET", key) for key in lab.filled], time.monotonic() + 30)
    missing = sum(value != value_of(key, size) for (key, size), value in zip(lab.filled.items(), found))
    lab.say(lab.ebb("status", "db", check=False).stdout.split("\n\n")[0])
    lab.expect(not missing, "every acknowledged write reads back")
    lab.figure = f"{missing} of {len(found)} keys can't be read"
