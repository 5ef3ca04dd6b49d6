#!/usr/bin/env python3
"""The orchestrator's store is backed up. Later, in each of three zones, a machine dies and is forgotten, and a new machine joins under
its name, as docs allow after `ebb forget`, and gets a member. Then the store is put back from the backup.

The cluster must be adopted from its labels and go on serving. With `--control` the new machines have new names.
"""

from harness import *

control, zones = "--control" in sys.argv, "a" if "--one" in sys.argv else "abc"
with Lab() as lab:
    store = lab.home / "orchestrator" / "store.redb"
    lab.ebb("up", "--hosts", "none")
    old = {zone: lab.agent(f"old-{zone}", f"box-{zone}", zone, "127.0.0.2") for zone in "abc"}
    lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    lab.create(members=3, coordinators=3, shards=4)
    lab.load(2)
    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(store, lab.root / "backup")
    lab.ebb("up")
    for zone in zones:
        host, heir = f"box-{zone}", f"box{'2' * control}-{zone}"
        lab.agent(f"spare-{zone}", f"spare-{zone}", zone, "127.0.0.3")
        lab.ebb("down", home=old[zone].home)
        lab.until(lambda: not lab.get("hosts")[host]["ready"], 15)
        lab.ebb("forget", host)
        lab.converges(40, 3)
        lab.until(lambda: host not in lab.get("hosts"), 10)
        lab.agent(f"new-{zone}", heir, zone, "127.0.0.4")
        lab.until(lambda: heir in lab.get("hosts"), 10)
        lab.ebb("retire", f"spare-{zone}")
        lab.converges(40, 3)
    members = list(lab.get("volumes"))

    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(lab.root / "backup", store)
    lab.ebb("up")
    time.sleep(10)
    running = [line for member in members for line in lab.member_processes(member) if "/new-" in line]
    lab.expect(len(running) == len(zones), f"{len(running)} of {len(zones)} members still run on the new machines")
    lab.converges(30, 3)
    lab.say(lab.ebb("status", "db").stdout)
    lab.figure = f"{len(zones) - len(running)} of {len(zones)} live machines were evicted"
