#!/usr/bin/env python3
"""A member answers `ebb recover`, but reaches neither the new coordinators nor its agent. Coordinators that were only cut off could
go on using it, though nobody gave it up.

So a member whose answer counts must have heard of the recovery. With `--control` it isn't cut off.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=16)
    members, voters = lab.members(), lab.status()["coordinators"]
    operator = lab.get("pods")["ebb-operator"]["host"]
    apart = [name for name, it in members.items() if name not in voters and it["host"] != operator][-1]
    agent = lab.get("hosts")[members[apart]["host"]]["pid"]
    file = pathlib.Path(lab.get("volumes")[apart]["path"], "lineage")
    lineage = lambda: file.exists() and file.read_bytes()
    lab.ebb("chaos", "down", *voters)
    lab.ebb("chaos", "wipe", *voters)
    before = lineage()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "partition", apart, *(word for name in members if name != apart for word in ("--from", name)))
    os.kill(agent, signal.SIGSTOP)
    lab.ebb("chaos", "revive", *voters)
    time.sleep(3)
    done = lab.recovery(check=False)
    assert "started again" in done.stdout + done.stderr, done.stderr
    lab.expect(has_heard := lab.until(lambda: lineage() != before, 5), f"{apart} has heard of the recovery")
    lab.figure = f"it has heard: {has_heard}"
    os.kill(agent, signal.SIGCONT)
    lab.ebb("chaos", "heal")
