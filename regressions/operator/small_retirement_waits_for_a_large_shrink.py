#!/usr/bin/env python3
# Expected to fail in some runs: the host is free after 15 to 18 s, where 16 are allowed.
"""`ebb wait --hosts` must wait for those hosts' data, and not for other members' drains.

While a slow shrink runs, a machine that was to stay is given notice, and is retired. It has a tenth of the data that
is left to move. It must be safe to stop within half of the time that the cap allows for the whole shrink.

--control removes only that machine's member.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=5,b=5,c=5,d=5,e=5", members=25, mib=400, drainRate="1MiB")
    time.sleep(2)
    members, status = lab.members(), lab.status()
    plan = lab.json("scale", "db", "--members", 15, "--dry-run")["clusters"][0]
    busy = {one["member"] for one in plan["leaving"]} | set(status["coordinators"])
    doomed = next(member for name, member in members.items() if name not in busy)
    if "--control" not in sys.argv:
        lab.scale(15)
        assert lab.until(lambda: (lab.status()["drain"] or {}).get("bytesMoved"), 20)
    began = time.monotonic()
    if "--control" in sys.argv:
        lab.scale(24, "--retire", doomed["host"])
    else:
        lab.say(lab.ebb("retire", doomed["host"]).stdout)
    lab.ebb("wait", "--hosts", doomed["host"], "--timeout", "100s")
    took = time.monotonic() - began
    lab.converges(60)
    whole = plan["bytesToMove"] / 15 / MIB
    lab.expect(took <= whole / 2, "the retired host is free well before the shrink ends")
    lab.figure = (
        f"the host, with {doomed['bytes'] / MIB:.0f} of {plan['bytesToMove'] / MIB:.0f} MiB, took {took:.0f} s, "
        f"and everything {time.monotonic() - began:.0f}"
    )
