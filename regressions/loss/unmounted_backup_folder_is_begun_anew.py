#!/usr/bin/env python3
"""`ebb backup create` returns when its backup can be restored, and `status` warns of a store that fails (docs/backups.md).

A one-machine home backs up to a folder on another file system. After a restart that is mounted late, and meanwhile `ebb backup create` runs.
If it exits 0, its time must restore once the mount is back. With --control the mount comes before `ebb up`.
"""

from restores import *

own_mounts()
with Lab() as lab:
    (server := lab.root / "file-server").mkdir()
    lab.mount(mount := lab.root / "mnt", "--bind", server)
    place = f"file://{mount}/backups/db"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place})
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.fill(1, "old") == 0
    lab.ebb("backup", "create", "db")
    lab.ebb("down")
    if "--control" not in sys.argv:
        subprocess.run(["umount", lab.mounts.pop()], check=True)
    lab.ebb("up")
    lab.ebb("wait", "db", "--timeout", "40s")
    assert lab.fill(1, "new") == 0
    time.sleep(20)
    events = [event["reason"] for event in lab.json("events", "db") if "Backup" in event["reason"]]
    lab.say(f"status complains of {lab.complaints()}, and the events about the backup are {events}")
    made = lab.ebb("backup", "create", "db", check=False)
    lab.say(f"create: exit {made.returncode}: {made.stdout}{made.stderr}")
    lab.figure = f"`backup create` exits {made.returncode}"
    if not made.returncode:
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
        time.sleep(3)
        if not lab.mounts:
            lab.mount(mount, "--bind", server)
        done = lab.ebb("restore", "copy", "--from", place)
        lab.say(f"restore: {done.stdout}{done.stderr}")
        lab.ebb("wait", "copy", "--timeout", "40s")
        found = (
            Client(lab.json("endpoint", "copy")["url"], 10)
            .insist([("EXISTS", key) for key in lab.filled], time.monotonic() + 20)
            .count(1)
        )
        lab.expect(found == len(lab.filled), "the restore has every key that was backed up")
        lab.figure += f", and the restore has {found} of {len(lab.filled)} keys"
