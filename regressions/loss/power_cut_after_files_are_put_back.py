#!/usr/bin/env python3
"""Each file of a stopped home and of its backups is written anew with its own bytes, which no stamp shows. The cluster takes
writes and a backup, and the power fails before the kernel has written those files back.

Every acknowledged write and the backup must survive. With --control `sync` follows the writing.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root / "disk", mib=16384)
    lab.home, archive = disk.path / "home", f"file://{disk.path}/archive"
    lab.homes = [lab.home]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", 3)
    lab.create(members=3, coordinators=3, shards=4)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(48)
    lab.ebb("backup", "create", "db", "--to", archive)
    lab.ebb("down")
    files = [it for it in disk.path.rglob("*") if it.is_file() and it.stat().st_size]
    assert any(it.suffix == ".table" for it in files)
    for file in files:
        contents = file.read_bytes()
        file.unlink()
        file.touch(0o600)
        with file.open("ab") as opened:
            opened.write(contents)
    if "--control" in sys.argv:
        subprocess.run(["sync", "--file-system", disk.path], check=True)
    lab.ebb("up")
    assert not lab.fill(1, "later")
    lab.ebb("backup", "create", "db", "--to", archive)
    lab.ebb("chaos", "kill", "all")
    disk.cut_power()
    disk.detach()
    disk.attach()
    drop_marks(lab.root)
    empty = {it.suffix if len(it.stem) == 16 else it.name for it in files if it.exists() and not it.stat().st_size}
    lab.say(f"files that are now empty: {sorted(empty)}")
    lab.expect(not empty & {"identity.json", "token", "recovery", "label.json"}, "keys and labels are whole")
    lab.expect(not lab.ebb("backup", "verify", archive, check=False).returncode, "the backup is sound")
    lab.say(lab.ebb("up", check=False).stderr)
    found = Client(lab.url).insist([("GET", key) for key in lab.filled], time.monotonic() + 30)
    missing = sum(value != value_of(key, size) for (key, size), value in zip(lab.filled.items(), found))
    lab.expect(not missing, "every acknowledged write reads back")
    lab.figure = f"{missing} of {len(found)} keys can't be read"
