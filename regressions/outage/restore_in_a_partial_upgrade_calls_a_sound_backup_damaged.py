#!/usr/bin/env python3
"""Until an upgrade from 0.5.0 is finalized, a restore of a backup with collections waits, and calls no sound object damaged.

docs/upgrades.md: "A restore of a backup that has collections waits too."

The backup is of another installation. This one has moved its machines and one of its two clusters from EBB_PREVIOUS, as the
manual's example does.

--control moves both clusters.
"""
# Expected to fail: the bug is open.

import harness
from harness import *

with Lab() as lab:
    store = f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    assert Client(lab.json("endpoint", "db")["url"]).insist([("HSET", "cart", "item", 1)], time.monotonic() + 20) == [1]
    lab.ebb("backup", "create", "db", "--to", store)
    lab.ebb("backup", "verify", store)
    lab.ebb("down")

    lab.home, harness.EBB = lab.root / "second", os.environ["EBB_PREVIOUS"]
    lab.homes.append(lab.home)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for name in "silver", "gold":
        lab.create(name, members=3, coordinators=3, shards=4)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s", *([] if "--control" in sys.argv else ["silver"]))
    lab.ebb("wait", "--all", "--timeout", "60s")
    harness.EBB = EBB

    lab.ebb("restore", "db", "--from", store)
    done = lab.ebb("wait", "db", "--timeout", "10s", check=False)
    lab.say(done.stderr)
    lab.expect("damaged" not in done.stderr and "--finalize" in lab.complaints(), "the restore waits for the finalize")
    lab.figure = f"`ebb wait` exits {done.returncode}, and the backup is called {'damaged' if 'damaged' in done.stderr else 'sound'}"
