#!/usr/bin/env python3
"""A cluster goes from five coordinators to three, and later shrinks. Then the three lose their logs, so the best log is a former
coordinator's, from before the shrink. Every member is up, and the shards still serve. The dry run finds nothing to refuse.

`ebb recover` must then succeed, or be refused with nothing changed. With `--control` there is no shrink.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3,d=2,e=2", mib=1, members=13, shards=16)
    lab.create(members=13, coordinators=3, shards=16)
    time.sleep(2)
    if not control:
        lab.scale(11)
        lab.converges(20, 11)
    voters = lab.status()["coordinators"]
    lab.ebb("chaos", "down", *voters)
    for voter in voters:
        shutil.rmtree(lab.get("volumes")[voter]["path"] + "/coordinator")
    lab.ebb("chaos", "revive", *voters)
    time.sleep(3)

    def serves():
        time.sleep(1)
        return sum(Client(lab.url, 0.3).call("GET", key) == value_of(key, 8192) for key in list(lab.filled)[:20])

    before = serves()
    lab.recovery("--dry-run")
    done = lab.recovery(check=False)
    after = serves()
    lab.expect(done.returncode == 0, f"`recover` succeeds, as its dry run did {done.stderr.strip()}")
    lab.expect(after >= before, f"no fewer keys can be read than before it ({before} of 20 before, {after} after)")
    if done.returncode:
        lab.recover(give_up=[member for member, stages in lab.stages().items() if "destroyed" in stages])
    lab.converges(30)
    lab.figure = f"`recover` exits {done.returncode}; {before} of 20 keys were readable before, and {after} after"
