#!/usr/bin/env python3
"""A host must be safe to stop when the reboot comes that its rolling maintenance's command has set for 20 s later.

Only the caller knows of that reboot, so a run that isn't told either way must touch no host. `--control` tells it at once.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=8)
    order = lab.root / "reboot"
    if "--control" not in sys.argv:
        untold = lab.ebb("maintenance", "a-1", "--rolling", "--", "touch", order, check=False)
        lab.expect(untold.returncode and "--reboots" in untold.stderr and not order.exists(), "it asks for a flag")
    flags = ["--reboots"]
    run = threading.Thread(target=lab.ebb, args=["maintenance", "a-1", "--rolling", *flags, "--", "touch", order])
    run.start()
    assert lab.until(order.exists, 30)
    time.sleep(20)
    lab.expect(is_safe := lab.get("hosts")["a-1"]["safeToStop"], "the host is safe to stop as it reboots")
    lab.figure = f"safeToStop was {is_safe}"
    lab.ebb("chaos", "down", "a-1")
    lab.ebb("chaos", "revive", "a-1")
    run.join()
