#!/usr/bin/env python3
"""An upgrade from the release before (EBB_PREVIOUS) has moved the machines and `db`, but not yet another cluster. The new release backs
`db` up across a split of its shards, and is asked to restore that. No fault is injected.

A cut "has every write that was acknowledged or read before it" (docs/backups.md). With --control the upgrade moves both clusters.
"""

import harness
from harness import *

SIZE = 1024

with Lab() as lab:
    signal.alarm(280)
    place, harness.EBB = f"file://{lab.root}/backups", os.environ["EBB_PREVIOUS"]
    spec = {"members": 3, "coordinators": 3, "backup": {"to": place}}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**spec)
    lab.create("other", members=3, coordinators=3)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s", *([] if "--control" in sys.argv else ["db"]))
    lab.ebb("wait", "--all", "--timeout", "90s")
    harness.EBB = EBB

    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.fill(100, size=SIZE, patience=90) == 0
    time.sleep(3)

    def lost_in(name):
        client = Client(lab.json("endpoint", name)["url"], 10)
        found = client.insist([("GET", key) for key in changes], time.monotonic() + 20)
        assert not any(isinstance(it, Refusal) for it in found)
        return sum(seen != value for seen, value in zip(found, changes.values()))

    # The tables must go up before the halves have rewritten them, which is a race.
    for turn in range(4):
        lab.ebb("backup", "create", "db")
        changes = {key: b"new" if number % 2 else None for number, key in enumerate(list(lab.filled)[turn::20])}
        writes = [("SET", key, value) if value else ("DEL", key) for key, value in changes.items()]
        assert not any(isinstance(it, Refusal) for it in Client(lab.url, 10).insist(writes, time.monotonic() + 30))
        before = len(lab.json("shards", "db"))
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, shards=before * 2))
        assert lab.until(lambda: len(lab.json("shards", "db")) > before, 30, step=0.02)
        lab.ebb("backup", "create", "db")
        lab.say(lab.ebb("backup", "verify", place).stdout.splitlines()[-1])
        assert not lost_in("db"), "the cluster itself is wrong"
        asked = lab.ebb("restore", "copy", "--from", place)
        lab.ebb("wait", "copy", "db", "--timeout", "90s")
        versions = {pod["cluster"]: pod["version"] for pod in lab.get("pods").values()}
        lab.say(f"warnings: {asked.stderr.strip() or 'none'}; the pods run {versions}")
        if lost := lost_in("copy"):
            break
        lab.ebb("delete", "cluster", "copy", "--destroy-data", "copy")
    lab.expect(not lost, "the restored cluster has every acknowledged change")
    lab.figure = f"{lost} of {len(changes)} changes lost"
