#!/usr/bin/env python3
"""Trouble that a cluster had before its turn halts an upgrade from 0.5.0 (EBB_PREVIOUS). It doesn't roll the installation back.

docs/upgrades.md: an upgrade "doesn't wait for an absent machine", and goes back by itself when the *new* release fails.

`copy` is being restored, and its bucket is away. It has members in three zones only, and one of those hosts is down before the
upgrade begins. So the rollout halts before its turn, as it does for any such cluster.

--control lets the restore end first.
"""

import harness
from harness import *

with Lab() as lab:
    signal.alarm(240)
    place, harness.EBB = f"file://{lab.root}/backups", os.environ["EBB_PREVIOUS"]
    spec = {"members": 3, "coordinators": 3, "shards": 4}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**spec, backup={"to": place})
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8)
    lab.ebb("backup", "create", "db")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec))
    lab.ebb("restore", "copy", "--from", place)
    if "--control" in sys.argv:
        lab.ebb("wait", "copy", "--timeout", "60s")
    (lab.root / "backups").rename(lab.root / "away")
    time.sleep(8)
    lab.ebb("chaos", "down", "c-1")
    time.sleep(8)

    assert "taken effect" in lab.ebb("upgrade", "--to", EBB, "--soak", "1s", check=False).stderr
    events = lambda: lab.ebb("events", check=False).stdout
    assert lab.until(lambda: "RolloutHalted" in events(), 120, 1)
    time.sleep(5)
    undone = [line for line in events().splitlines() if "UpgradeRolledBack" in line]
    lab.figure = undone[0].partition("UpgradeRolledBack")[2].strip() if undone else "the rollout has halted"
    lab.expect(not undone, "the upgrade isn't rolled back")
