#!/usr/bin/env python3
"""A dead coordinator's seat moves to another member of its zone after 15 s (Z4), also while some other zone is cut off.

Ten members in five zones. One zone is cut from all but one member, which has no seat. A coordinator elsewhere dies, and a minute
later another does. Four zones have a sound member throughout, so writes must go on. With --control the zone is cut from all.
"""

from harness import *

with Lab() as lab:
    signal.alarm(240)
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, shards=32)
    zones = {name: member["zone"] for name, member in lab.members().items()}
    seated = lambda: [name for name, member in lab.members().items() if member["coordinator"]]
    leader = lab.status()["coordinatorHealth"]["leader"]
    cut_off, first, second, _ = (name for name in seated() if name != leader)
    far = [name for name in zones if zones[name] == zones[cut_off]]
    bridge = None if "--control" in sys.argv else max(set(zones) - {*far, *seated()})
    lab.ebb("chaos", "partition", *far, "--from", ",".join(set(zones) - {*far, bridge}))
    time.sleep(5)
    lab.ebb("chaos", "down", first)
    lab.expect(lab.until(lambda: first not in seated(), 60, 1), f"the seat of {first} moves within 60 s")
    lab.show()
    lab.ebb("chaos", "down", second)
    began = time.monotonic()
    replies = Client(lab.url).insist([("SET", f"key:{n}", 1) for n in range(300)], began + 30)
    lab.figure = f"after the second death, writes to all shards waited {time.monotonic() - began:.1f} s"
    lab.expect(set(replies) == {"OK"}, "every shard takes writes within 30 s")
    lab.show()
    lab.ebb("chaos", "heal")
