#!/usr/bin/env python3
"""After a power cut and `ebb forget`, an empty machine may take the forgotten name (journal/bugs/empty-successor-voids-a-forget.md).

The operator stands still while that machine joins and its agent restarts, so the shards don't serve yet. They must then serve
without `ebb recover`, with every write. With --control the agent doesn't restart.
"""

from backups import drop_marks
from harness import *


def join(machine):
    agent = lab.agent(machine, "e-1", "e", "127.0.0.9")
    time.sleep(2)
    assert lab.until(lambda: lab.get("hosts").get("e-1", {}).get("ready"), 30), agent.log.read_text()
    return agent


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    first = join("first")
    lab.create(members=5, shards=16)
    lab.load(4)
    first.kill()
    for home in lab.home, first.home:
        lab.ebb("chaos", "kill", "all", home=home, check=False)
    drop_marks(lab.root)
    lab.ebb("up")
    assert lab.until(lambda: not lab.get("hosts")["e-1"]["ready"], 30)
    time.sleep(3)
    lab.show()
    lab.ebb("chaos", "freeze", "operator")
    lab.ebb("forget", "e-1")
    second = join("second")
    if "--control" not in sys.argv:
        second.kill()
        second.wait()
        join("second")
    lab.ebb("chaos", "heal")
    lab.converges(80, 5)
    lab.figure = f"members {sorted(lab.members())}"
