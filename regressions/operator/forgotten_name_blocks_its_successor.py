#!/usr/bin/env python3
"""A cluster converges once each zone has a ready host (guarantee 5), and `status` gives the true cause if it doesn't (T6).

Zone c's only machine dies and is forgotten. A new machine with an empty disk joins under the same name, as hostnames are reused.
With --control it has another name.
"""

from harness import *

name = "c-2" if "--control" in sys.argv else "c-1"
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1")
    old = lab.agent("old", "c-1", "c")
    lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    lab.create(members=3, coordinators=3)
    lab.load(1)
    old.kill()
    lab.ebb("down", home=old.home, check=False)
    assert lab.until(lambda: not lab.get("hosts")["c-1"]["ready"], 20)
    lab.ebb("forget", "c-1")
    new = lab.agent("new", name, "c")
    lab.until(lambda: "joined as host" in new.log.read_text() or new.poll(), 10)
    lab.say(new.log.read_text())
    if "joined as host" in new.log.read_text():
        lab.converges(40, 3)
        lab.expect(name in lab.get("hosts"), "`ebb get hosts` lists the machine that has joined")
    lab.figure = f"hosts {list(lab.get('hosts'))}, blockers {[it['cause'] for it in lab.status()['blockers']]}"
