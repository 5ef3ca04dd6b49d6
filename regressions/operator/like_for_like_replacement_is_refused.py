#!/usr/bin/env python3
"""Three members are 67% full, with 4 shards of which one has a large hash tag. One member is to be replaced, and another's host retired.

Each new member is as large as the old one and is to hold the same shards, so both must be accepted and end. With `--control` there are 8 shards.
"""

from harness import *

with Lab() as lab:
    shards = 8 if "--control" in sys.argv else 4
    lab.start("--hosts", "a=2,b=2,c=2", mib=24, members=3, coordinators=3, shards=shards, volumeSize="48MiB")
    lab.fill(8, prefix="{hot}")
    time.sleep(3)
    for words in (["replace", "db", "db-1"], ["retire", lab.members()["db-2"]["host"]]):
        done = lab.ebb(*words, check=False)
        lab.expect(done.returncode == 0, f"{words[0]} is accepted {done.stderr}".strip())
        lab.converges(20)
    lab.figure = f"retire exits {done.returncode}"
