#!/usr/bin/env python3
# Expected to fail
"""A backup goes on taking cuts while a shrink moves many small shards, so that one is always between two epochs.

With --control there is no shrink.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3,d=3,e=3")
    lab.create(members=15, shards=8192, drainRate="1MiB", backup={"to": f"file://{lab.root}/backups"})
    lab.load(96)
    assert lab.until(lambda: lab.status()["backup"]["latest"], 60), "the backup did not begin"
    if "--control" not in sys.argv:
        lab.scale(6)
    began, lags = time.monotonic(), []

    def has_ended():
        status = lab.status()
        lags.append(status["backup"]["lagSeconds"])
        return status["converged"] and time.monotonic() > began + 10

    lab.expect(lab.until(has_ended, 80, 0.25), "the shrink ends")
    lab.figure = f"the shrink took {time.monotonic() - began:.0f} s, and the lag reached {max(lags)} s"
    lab.expect(max(lags) < 7, "cuts go on")
