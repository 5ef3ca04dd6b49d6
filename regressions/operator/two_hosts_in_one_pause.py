#!/usr/bin/env python3
"""The runbook's way to shrink by a host's members, done for two hosts in one pause: pause, retire a-1, scale to 27, retire b-1,
scale to 24, resume. Each host has 3 of the 30 members.

Only those 6 may leave, and no member may be created. With `--control` the first scale is left out.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=30)
    before = lab.members()
    on_hosts = {name for name, it in before.items() if it["host"] in ("a-1", "b-1")}
    lab.ebb("pause", "db")
    lab.ebb("retire", "a-1")
    if "--control" not in sys.argv:
        lab.scale(27)
    lab.ebb("retire", "b-1")
    lab.scale(24)
    lab.say(f"zones: {lab.get('clusters')['db']['spec'].get('zones')}")
    lab.ebb("resume", "db")
    lab.converges(60, 24)
    after = lab.members()
    others, new = sorted(set(before) - set(after) - on_hosts), sorted(set(after) - set(before))
    lab.expect(not others, f"no member of another host is destroyed {others or ''}".strip())
    lab.expect(not new, f"no member is created {new or ''}".strip())
    lab.figure = f"{len(others)} other members destroyed, {len(new)} created"
