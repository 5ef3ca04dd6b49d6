#!/usr/bin/env python3
"""In each of three zones a machine is put in maintenance for a repair, doesn't come back, and is forgotten. A new machine joins
under its name, as docs allow after `ebb forget`, and gets a member. Later the repaired machines are switched on again, and their
agents start with the flags that they always had (no --take-over). The orchestrator runs throughout, with its store intact.

The old machines must be refused, and the live ones must keep their names and members. With `--control` there was no maintenance.
"""

from harness import *

control, zones = "--control" in sys.argv, "a" if "--one" in sys.argv else "abc"
with Lab() as lab:
    lab.ebb("up", "--hosts", "none")
    old = {zone: lab.agent(f"old-{zone}", f"box-{zone}", zone, "127.0.0.2") for zone in "abc"}
    lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    lab.create(members=3, coordinators=3, shards=4)
    lab.load(2)
    for zone in zones:
        host = f"box-{zone}"
        lab.agent(f"spare-{zone}", f"spare-{zone}", zone, "127.0.0.3")
        if not control:
            lab.ebb("maintenance", host, "--for", "1s", "--force")
        lab.ebb("down", home=old[zone].home)
        lab.until(lambda: not lab.get("hosts")[host]["ready"], 15)
        lab.ebb("forget", host)
        lab.converges(40, 3)
        lab.until(lambda: host not in lab.get("hosts"), 10)
        lab.agent(f"new-{zone}", host, zone, "127.0.0.4")
        lab.until(lambda: lab.get("hosts").get(host, {}).get("ready"), 10)
        lab.ebb("retire", f"spare-{zone}")
        lab.converges(40, 3)
    places = lambda: {name: volume["path"].split("/")[4] for name, volume in lab.get("volumes").items()}
    before = places()
    lab.say(f"the volumes are on {before}")

    for zone in zones:
        lab.agent(f"old-{zone}", f"box-{zone}", zone, "127.0.0.2")
    time.sleep(10)
    lab.expect(places() == before, f"the live machines keep their volumes: {places()}")
    running = [line for member in before for line in lab.member_processes(member) if "/new-" in line]
    lab.expect(len(running) == len(zones), f"{len(running)} of {len(zones)} members still run on the new machines")
    lab.converges(10, 3)
    lab.say(lab.ebb("status", "db").stdout)
    lab.figure = f"{len(zones) - len(running)} of {len(zones)} live machines were evicted"
