#!/usr/bin/env python3
"""When `ebb status` says that "`ebb recover` loses nothing", it must lose nothing.

Every machine reboots. The disks of two coordinators come back empty, which is within "the loss of two zones' disks". One more host,
which has no coordinator and whose disk is sound, is late. No disk is an old copy. If `status` then says that recovery loses nothing,
the script recovers, lets the late host return, and reads every acknowledged write back.

--control has no late host.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=16)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    members = lab.members()
    for shard in lab.json("shards", "db"):
        holders = sorted((one["member"] for one in shard["replicas"]), key=lambda name: members[name]["coordinator"])
        if [members[name]["coordinator"] for name in holders] == [False, True, True]:
            break
    late, *emptied = holders
    lab.say(f"emptied: {emptied}; late: {members[late]['host']}")
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "wipe", *emptied)
    lab.ebb("chaos", "drop-marks", *members)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", members[late]["host"])
    lab.ebb("chaos", "revive", *[name for name in members if name != late or "--control" in sys.argv])
    is_promised = lab.until(lambda: "loses nothing" in lab.complaints(), 20, 0.5)
    time.sleep(6)
    lab.show()
    if is_promised and "loses nothing" in lab.complaints():
        lab.say(lab.ebb("recover", "db", "--dry-run").stdout.strip())
        printed = lab.ebb("recover", "db", "--accept-data-loss", "db").stdout
        lab.figure = (
            f"status said that nothing would be lost; {printed.count('starts again empty')} shards started again empty"
        )
        lab.ebb("chaos", "heal")
    else:
        lab.figure = "status promised nothing while the host was away"
        lab.ebb("chaos", "heal")
        lab.until(
            lambda: "loses nothing" in lab.complaints() and all(pod["pid"] for pod in lab.json("get", "pods")), 20, 0.5
        )
        time.sleep(3)
        lab.ebb("recover", "db", "--accept-data-loss", "db")
    lab.converges(40, 15)
