#!/usr/bin/env python3
"""A machine doesn't return from a power cut, so its shards wait. The orchestrator's store is lost too, and doesn't know that host.

The command that `status` names must end the wait. With --control the store survives.
"""

import re

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=20)
    members, voters = lab.members(), lab.status()["coordinators"]
    away = next(name for name in members if name not in voters)
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "down", members[away]["host"])
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up")
    lab.ebb("chaos", "revive", *(name for name in members if name != away))
    advice = lambda: re.search(r"gone for good, `ebb ([^`]+)`", lab.ebb("status", "db", check=False).stdout)
    assert lab.until(advice, 40)
    time.sleep(6)
    lab.figure = f"status names `ebb {(command := lab.until(advice, 10)[1])}`"
    done = lab.ebb(*command.split(), check=False)
    lab.expect(done.returncode == 0, f"that command works {done.stderr}")
    lab.expect(lab.until(lambda: lab.status()["shards"]["writable"] == 20, 30), "every shard takes writes")
