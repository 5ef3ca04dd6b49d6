#!/usr/bin/env python3
"""A cluster is backed up and takes one more write, and the power fails at once. The backup is put back, by tools that make new files
and by tools that write into the old ones. The cluster was quiet before the backup, or had just been written to.

The old value must not be served unasked. That is on ext4, or with `--xfs` or `--btrfs` on those. With `--control` the machine runs on for 3 s.
"""

import itertools

from backups import *

RESTORES = ["rsync -ac --delete backup/ disk/home", "rsync -ac --inplace backup/ disk/home", "cp -a backup/. disk/home"]

own_mounts()
with Lab() as lab:
    kind = next((kind for kind in ["xfs", "btrfs"] if f"--{kind}" in sys.argv), "ext4")
    disk = Image(lab, lab.root / "disk", [f"mkfs.{kind}"])
    lab.home = disk.path / "home"
    lab.homes.append(lab.home)
    run = lambda script: subprocess.run(["sh", "-ec", script], cwd=lab.root).returncode == 0
    call = lambda *words: Client(url).insist([words], time.monotonic() + 5)[0]
    for restore, rest in itertools.product(RESTORES, [0, 3]):
        lab.ebb("up", "--hosts", "a=1,b=1,c=1")
        lab.create(members=3, coordinators=3, shards=4)
        url = lab.json("endpoint", "db")["url"]
        time.sleep(2)
        for value in "first", "old":
            time.sleep(0.3)
            assert call("SET", "balance", value) == "OK"
        time.sleep(rest)
        assert lab.until(lambda: run("rm -rf backup; cp -a disk/home backup"), 5)
        assert call("SET", "balance", "new") == "OK"
        time.sleep(3 * ("--control" in sys.argv))
        disk.cut_power()
        lab.ebb("down")
        drop_marks(lab.root)
        disk.detach()
        disk.attach()
        assert run(restore)
        is_served = lab.ebb("up", check=False).returncode != 3 and call("GET", "balance") == b"old"
        lab.expect(not is_served, f"after {rest} s of quiet and `{restore}`, the overwritten value is not served")
        lab.ebb("down")
        shutil.rmtree(lab.home)
    lab.figure = "a backup passed for the original" if lab.failures else "every backup was noticed"
