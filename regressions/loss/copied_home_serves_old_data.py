#!/usr/bin/env python3
"""A home is backed up, a key is overwritten, the backup is put back, and the machine reboots. That is done with each tool in turn.

`ebb up` must refuse, and `--from-copy` must then serve the backup's data and take writes. With `--control` nothing is put back.
"""

from backups import *

COPY = "cp -a home backup"
WAYS = [
    (COPY, "rm -r home; mv backup home"),
    (COPY, "cp -a backup/. home"),
    ("tar -cf backup home", "tar -xf backup --overwrite"),
    ("rsync -a home/ backup", "rsync -ac --delete backup/ home"),
    (COPY, "rsync -ac --delete --inplace backup/ home"),
    ("cp -a --reflink=always home backup", "rm -r home; cp -a --reflink=always backup home"),
    ("rsync -a --exclude 'stamp*' home/ backup", "rm -r home; mv backup home"),
    ("cp -a home elsewhere/", "rm -r home; mv elsewhere/home ."),
]

own_mounts()
with Lab() as lab:
    Image(lab, lab.root, ["mkfs.xfs"])
    lab.mount(lab.root / "elsewhere", "-t", "tmpfs", "tmpfs")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    run = lambda script: subprocess.run(["sh", "-ec", script], cwd=lab.root, check=True)
    call = lambda *words: Client(lab.json("endpoint", "db")["url"]).insist([words], time.monotonic() + 15)[0]
    for backup, restore in WAYS:
        assert call("SET", "balance", "old") == "OK"
        lab.ebb("down")
        run(f"rm -rf backup; {backup}")
        lab.ebb("up")
        assert call("SET", "balance", "new") == "OK"
        lab.ebb("down")
        drop_marks(lab.root)
        if "--control" in sys.argv:
            lab.ebb("up")
            lab.expect(call("GET", "balance") == b"new", "the original serves its data")
            continue
        run(restore)
        expect_refusal(lab, f"what `{restore}` left")
        lab.ebb("up", "--from-copy")
        # Tools that delete nothing may leave files with later writes.
        allowed = [b"old"] + [b"new"] * ("rm" not in restore and "delete" not in restore)
        lab.expect((seen := call("GET", "balance")) in allowed, f"it then serves the backup's data ({seen!r})")
        lab.converges(20)
    lab.figure = f"{len(WAYS)} ways were tried"
