#!/usr/bin/env python3
"""A cluster has one host in each of three zones, and each zone has two empty hosts too. The empty ones are switched off together,
without being retired. They are most of the keepers.

The cluster is whole, so it must still be able to grow. With `--control` they are retired first.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=1, members=3, coordinators=3)
    empty = set(lab.get("hosts")) - {volume["host"] for volume in lab.get("volumes").values()}
    if "--control" in sys.argv:
        lab.ebb("retire", *empty)
    lab.ebb("chaos", "down", *empty)
    time.sleep(7)
    done = lab.ebb("scale", "db", "--members", 6, check=False)
    lab.figure = f"the command exited {done.returncode}"
    lab.expect(done.returncode == 0, f"the request is saved {done.stderr}")
    if not lab.converges(20, 6):
        lab.ebb("forget", *empty)
        lab.converges(30, 6)
