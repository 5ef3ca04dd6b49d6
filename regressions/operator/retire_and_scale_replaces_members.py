#!/usr/bin/env python3
"""The runbook's way to shrink by a host's members: pause, retire the host, scale to the present size less its
members, resume. The host has 3 of the 30 members.

Only those 3 may leave, and no member may be created. With `--control` the host has 1 of 10.
"""

from harness import *

size = 10 if "--control" in sys.argv else 30
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=8, members=size)
    before = lab.members()
    on_host = {name for name, it in before.items() if it["host"] == "c-1"}
    lab.ebb("pause", "db")
    lab.ebb("retire", "c-1")
    lab.scale(size - len(on_host))
    lab.ebb("resume", "db")
    lab.converges(60, size - len(on_host))
    after = lab.members()
    others, new = sorted(set(before) - set(after) - on_host), sorted(set(after) - set(before))
    lab.expect(not others, f"no member of another host is destroyed {others or ''}".strip())
    lab.expect(not new, f"no member is created {new or ''}".strip())
    lab.figure = f"{len(others)} other members destroyed, {len(new)} created"
