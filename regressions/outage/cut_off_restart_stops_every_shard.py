#!/usr/bin/env python3
"""One coordinator of three is down, and the leader's machine reboots. The leader is cut off 9 s later. The first returns, and the two
that never rebooted may elect a leader. Then the cut heals.

No disk is old, empty or damaged, so the cluster must converge with no person, and lose nothing. With --control nobody is cut off.
With --forget a person gives the first up just before the cut.
"""

from harness import *
from outages import expect_wait, forget_awaited

with Lab() as lab:
    # A forgotten host's member needs somewhere to go.
    hosts = "a=2,b=2,c=2,d=2,e=2" if "--forget" in sys.argv else "a=1,b=1,c=1,d=1,e=1"
    lab.start("--hosts", hosts, mib=1, members=5, coordinators=3, shards=8)
    status = lab.status()
    best = status["coordinatorHealth"]["leader"]
    behind, late = (name for name in status["coordinators"] if name != best)
    late = lab.members()[late]["host"]
    for name in behind, late, best:
        lab.ebb("chaos", "down", name)
        time.sleep(1.2)
    lab.ebb("chaos", "drop-marks", best)
    lab.ebb("chaos", "revive", best, behind)
    cut_at = time.monotonic() + 9
    expect_wait(lab, late)
    time.sleep(max(0, cut_at - time.monotonic()))
    if "--forget" in sys.argv:
        forget_awaited(lab, late)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "partition", best)
    time.sleep(3)
    lab.ebb("chaos", "revive", late)
    keys = {slot(key := f"key:{n}") // 2048: key for n in range(100)}.values()
    written = lambda: sum(Client(lab.url, 1).call("SET", key, 1) == "OK" for key in keys)
    time.sleep(20)
    before = written()
    lab.show()
    lab.ebb("chaos", "heal")
    time.sleep(4)
    is_whole = lab.converges(40)
    lab.figure = f"{before} of 8 shards took writes before the cut healed, and {written()} after"
    if not is_whole:
        lab.figure += ", until `ebb recover`"
        lab.say(lab.recovery().stdout)
