#!/usr/bin/env python3
"""The control machine is restarted with the new program, and one host still runs the release before (EBB_PREVIOUS). The new release
backs `db` up across a split, and is asked to restore that. No fault is injected.

A cut "has every write that was acknowledged or read before it" (docs/backups.md). The restore may be refused, or wait.
With --control that host is restarted with the new program too.
"""

import harness
from harness import *

with Lab() as lab:
    signal.alarm(280)
    place, harness.EBB = f"file://{lab.root}/backups", os.environ["EBB_PREVIOUS"]
    spec = {"members": 3, "coordinators": 3, "backup": {"to": place}}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**spec)
    agent = lab.agent("late", "d-1", "d")
    assert lab.until(lambda: lab.get("hosts").get("d-1", {}).get("ready"), 30)
    lab.ebb("down")
    harness.EBB = EBB
    lab.ebb("up")
    if "--control" in sys.argv:
        lab.ebb("down", home=agent.home)
        lab.agent("late", "d-1", "d")
    lab.ebb("wait", "db", "--timeout", "60s")

    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.fill(100, size=1024, patience=90) == 0
    time.sleep(3)

    def lost_in(name):
        client = Client(lab.json("endpoint", name)["url"], 10)
        found = client.insist([("GET", key) for key in changes], time.monotonic() + 20)
        assert not any(isinstance(it, Refusal) for it in found)
        return sum(seen != value for seen, value in zip(found, changes.values()))

    # The tables must go up before the halves have rewritten them, which is a race.
    lost = 0
    for turn in range(4):
        lab.ebb("backup", "create", "db")
        changes = {key: b"new" if number % 2 else None for number, key in enumerate(list(lab.filled)[turn::20])}
        writes = [("SET", key, value) if value else ("DEL", key) for key, value in changes.items()]
        assert not any(isinstance(it, Refusal) for it in Client(lab.url, 10).insist(writes, time.monotonic() + 30))
        before = len(lab.json("shards", "db"))
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, shards=before * 2))
        assert lab.until(lambda: len(lab.json("shards", "db")) > before, 30, step=0.02)
        lab.ebb("backup", "create", "db")
        assert not lost_in("db"), "the cluster itself is wrong"
        asked = lab.ebb("restore", "copy", "--from", place, "--members", 4, check=False)
        waited = lab.ebb("wait", "copy", "db", "--timeout", "40s", check=False)
        versions = {pod["host"]: pod["version"] for pod in lab.get("pods").values() if pod["cluster"] == "copy"}
        lab.say(f"warnings: {asked.stderr.strip() or 'none'}; the pods run {versions}")
        if asked.returncode or waited.returncode:
            assert "--control" not in sys.argv
            break
        if lost := lost_in("copy"):
            lab.say(lab.ebb("status", "copy").stdout.split("\n\n")[0])
            break
        lab.ebb("delete", "cluster", "copy", "--destroy-data", "copy")
    lab.expect(not lost, "the restored cluster has every acknowledged change")
    lab.figure = f"{lost} of {len(changes)} changes lost"
