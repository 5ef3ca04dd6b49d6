#!/usr/bin/env python3
"""Any cut can be restored, unless an object that it needs is missing or damaged (docs/backups.md).

A cluster is backed up three times, and lost. One bit flips in the newest of the backup's `steps`, which only the last cut needs.
The earliest cut is then restored. --control flips no bit. FAULT=missing removes that object instead, and FAULT=head flips a bit of `head`.
"""

from restores import *

with Lab() as lab:
    folder = lab.root / "backups"
    place = f"file://{folder}"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place})
    lab.url, times = lab.json("endpoint", "db")["url"], []
    for turn in range(3):
        assert lab.fill(1, f"turn{turn}") == 0
        times.append(lab.json("backup", "create", "db")["latest"])
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    time.sleep(4)
    lab.ebb("backup", "verify", place)

    newest = max(path for path in folder.glob("steps/*/*") if "#" not in path.name)
    newest = folder / "head" if os.environ.get("FAULT") == "head" else newest
    if "--control" not in sys.argv:
        stored = bytearray(newest.read_bytes())
        stored[len(stored) // 2] ^= 1
        newest.unlink() if os.environ.get("FAULT") == "missing" else newest.write_bytes(stored)
    listed = lab.ebb("backup", "list", place, check=False)
    lab.say(f"list: exit {listed.returncode}: {listed.stdout}{listed.stderr}")
    done = lab.ebb("restore", "copy", "--from", place, "--at", times[0], check=False)
    done = done if done.returncode else lab.ebb("wait", "copy", "--timeout", "60s", check=False)
    keys, found = [key for key in lab.filled if key.startswith("turn0")], 0
    if not done.returncode:
        seen = Client(lab.json("endpoint", "copy")["url"], 10).insist(
            [("GET", key) for key in keys], time.monotonic() + 20
        )
        found = sum(value == value_of(key, 8192) for key, value in zip(keys, seen))
    lab.expect(found == len(keys), f"the earliest cut is restored {done.stderr.strip() if done.returncode else ''}")
    lab.figure = f"exit {done.returncode}, with {found} of {len(keys)} keys"
