#!/usr/bin/env python3
"""A person's maintenance of a-1 has run out. They start a rolling run whose first batch is a-1, with a command that reboots nothing.

The run must end, or be refused before it begins, as it is if the overrun is in a later batch. With --control they end theirs first.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    lab.ebb("maintenance", "a-1", "--for", "3s")
    time.sleep(5)
    if "--control" in sys.argv:
        lab.ebb("maintenance", "a-1", "--for", "0s")
    done = lab.ebb(
        "maintenance", "a-1", "b-1", "--rolling", "--no-late-reboots", "--for", "25s", "--", "true", check=False
    )
    lab.say(done.stderr)
    lab.expect(done.returncode in (0, 3), "the run ends, or is refused")
    lab.figure = f"the run exited {done.returncode}"
