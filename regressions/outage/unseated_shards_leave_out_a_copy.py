#!/usr/bin/env python3
"""After `ebb recover`, shards serve reads while the other coordinators can't be seated. All three members that are left have a full
copy of each. Two of them then lose their disks, and the third stays up.

No replica of some shards has stayed up, and the two dead machines may know of a later map, so `status` must ask for those or for
`ebb forget`. After that every shard must go on from that copy without a second recovery.
With --control the disks are lost one at a time, which needs no person.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=2, members=5, shards=12)
    members = lab.members()
    gone = [name for name, it in members.items() if it["zone"] in "de"]
    left = [name for name in members if name not in gone]
    lab.ebb("chaos", "down", *members)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "down", *(members[name]["host"] for name in gone))
    lab.ebb("chaos", "revive", *left)
    time.sleep(8)
    lab.recover(gone)
    founder = lab.status()["coordinators"][0]
    seat = lambda: lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, shards=12, coordinators=3))
    writable = lambda: lab.status()["shards"]["writable"]
    time.sleep(10)
    others = [name for name in left if name != founder]
    for lot in [[name] for name in others] if "--control" in sys.argv else [others]:
        lab.ebb("chaos", "wipe", *lot)
        time.sleep(8)
    seat()
    deadline, hosts = time.monotonic() + 25, [members[name]["host"] for name in gone]
    if "--control" not in sys.argv:
        wanted = [f"after a reboot; waiting for {', '.join(gone)}.", f"`ebb forget {' '.join(hosts)}`"]
        is_told = lab.until(lambda: all(words in lab.complaints() for words in wanted), 10)
        lab.expect(is_told, "status says whom the shards wait for and why, and gives the command")
        lab.ebb("forget", *hosts)
    held = lab.until(lambda: writable() == 12, deadline - time.monotonic())
    lab.show()
    lab.figure = f"{writable()} of 12 shards take writes"
    if not lab.expect(held, "every shard takes writes"):
        lab.recover(gone)
