#!/usr/bin/env python3
# Expected to fail: the bug is open, and journal/safe-to-stop.md says why.
"""A host must be safe to stop when the reboot comes that its rolling maintenance's command has set for 20 s later.

With `--control` the run is told of it, by `--reboots`.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=8)
    flags, order = ["--reboots"] * ("--control" in sys.argv), lab.root / "reboot"
    run = threading.Thread(target=lab.ebb, args=["maintenance", "a-1", "--rolling", *flags, "--", "touch", order])
    run.start()
    assert lab.until(order.exists, 30)
    time.sleep(20)
    lab.expect(is_safe := lab.get("hosts")["a-1"]["safeToStop"], "the host is safe to stop as it reboots")
    lab.figure = f"safeToStop was {is_safe}"
    lab.ebb("chaos", "down", "a-1")
    lab.ebb("chaos", "revive", "a-1")
    run.join()
