#!/usr/bin/env python3
"""The release before (EBB_PREVIOUS) backs `db` up across splits of its shards, and accepts a restore of each backup. An upgrade
begins at once. No fault is injected.

A cut "has every write that was acknowledged or read before it" (docs/backups.md). With --control the upgrade comes before the restores.
"""

import harness
from restores import *

with Lab() as lab:
    signal.alarm(280)
    place, harness.EBB = f"file://{lab.root}/backups", os.environ["EBB_PREVIOUS"]
    spec = {"members": 3, "coordinators": 3, "backup": {"to": place}}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**spec)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.fill(100, size=1024, patience=90) == 0
    time.sleep(3)

    def lost_in(name, changes):
        client = Client(lab.json("endpoint", name)["url"], 10)
        found = client.insist([("GET", key) for key in changes], time.monotonic() + 20)
        assert not any(isinstance(it, Refusal) for it in found)
        return sum(seen != value for seen, value in zip(found, changes.values()))

    def upgrade():
        lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
        lab.say("the upgrade has begun\n" + lab.ebb("status").stdout)
        lab.ebb("wait", "--all", "--timeout", "150s")
        harness.EBB = EBB

    # The tables must go up before the halves have rewritten them, which is a race.
    cuts = {}
    for turn in range(3):
        lab.ebb("backup", "create", "db")
        changes = {key: b"new" if number % 2 else None for number, key in enumerate(list(lab.filled)[turn::20])}
        writes = [("SET", key, value) if value else ("DEL", key) for key, value in changes.items()]
        assert not any(isinstance(it, Refusal) for it in Client(lab.url, 10).insist(writes, time.monotonic() + 30))
        before = len(lab.json("shards", "db"))
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, shards=before * 2))
        assert lab.until(lambda: len(lab.json("shards", "db")) > before, 30, step=0.02)
        lab.ebb("backup", "create", "db")
        cuts[f"copy{turn}"] = rfc3339(time.time()), changes
        assert not lost_in("db", changes), "the cluster itself is wrong"

    if "--control" in sys.argv:
        upgrade()
    for name, (at, _) in cuts.items():
        lab.ebb("restore", name, "--from", place, "--at", at)
    if "--control" not in sys.argv:
        upgrade()
    lab.ebb("wait", *cuts, "--timeout", "90s")
    lost = [lost_in(name, changes) for name, (_, changes) in cuts.items()]
    lab.expect(not any(lost), "each restored cluster has every acknowledged change")
    lab.figure = f"{lost} of {len(changes)} changes lost"
