#!/usr/bin/env python3
"""A `drained` leaver "can still be called back", and Ebb does so if the cluster would stop without it (docs/runbook.md).

Six members in three zones shrink to three, on disks that take 30 ms to sync. `ebb pause` comes during the first proof,
so the ledger stays at `drained`. Later one staying member dies, and the shrink is resumed. Its zone's leaver runs on, so writes must go on.
With --control the pause comes before the drain has ended.
"""

from harness import *

STAGE = "excluded" if "--control" in sys.argv else "drained"


def writable(seconds):
    replies = Client(lab.url).insist([("SET", f"key:{n}", "x") for n in range(100)], time.monotonic() + seconds)
    return replies.count("OK")


with Lab() as lab:
    signal.alarm(200)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=8, drainRate="128KiB" if STAGE == "excluded" else "auto")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8)
    lab.ebb("chaos", "slow", "a", "b", "c", "--disk", "30ms")
    leaver = lab.scale(3, "--yes")[0]
    assert lab.until(lambda: STAGE in lab.stages()[leaver], 60, 0)
    lab.ebb("pause", "db")
    time.sleep(5)
    lab.ebb("chaos", "heal")
    lab.say(f"{leaver} is {lab.stages()[leaver][-1]}")
    assert writable(10) == 100

    members = lab.members()
    [stayer] = (name for name, it in members.items() if it["zone"] == members[leaver]["zone"] and name != leaver)
    lab.ebb("chaos", "down", stayer)
    time.sleep(3)
    lab.ebb("resume", "db")
    written = writable(60)
    lab.show()
    lab.figure = f"{written} of 100 keys can be written within 60 s, and {leaver} is {lab.stages()[leaver][-1]}"
    lab.expect(written == 100, "every key can be written")
    if written < 100:
        lab.ebb("cancel", "db")
        lab.figure += f"; {writable(20)} after `ebb cancel`"
