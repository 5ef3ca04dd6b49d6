#!/usr/bin/env python3
"""A member is down for about a minute, while `shards` is raised from 4 to 4,096. It holds a few megabytes.

When it returns it must be up within 25 s, and take less than 1.5 GiB of memory. It is stopped if it passes either.

With --control it returns just before the splits.
"""

from harness import *

CONTROL = "--control" in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=4, coordinators=3)
    member = next(name for name in lab.members() if name not in lab.status()["coordinators"])
    # Small writes, which are too few to be flushed.
    lab.ebb(
        "bench", "db", "--duration", "8s", "--rate", "15000", "--keys", "1000", "--value-size", "32B", "--mix", "set=1"
    )
    lab.ebb("chaos", "down", member)
    assert lab.until(lambda: not lab.short_without([member]), 40)
    if CONTROL:
        lab.ebb("chaos", "revive", member)
        lab.converges(20)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, shards=4096, coordinators=3))
    assert lab.until(lambda: lab.status()["shards"]["fullyReplicated"] == 4096, 70, 0.5)
    lab.say("there are 4,096 shards")
    lab.ebb("chaos", "heal")

    began, pid, mib = time.monotonic(), lab.until(lambda: lab.get("pods")[member]["pid"], 10), 0
    while mib < 1536 and time.monotonic() < began + 25:
        time.sleep(2)
        status = pathlib.Path(f"/proc/{pid}/status").read_text()
        mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
        if is_up := lab.members()[member]["up"]:
            break
    lab.figure = (
        f"after {time.monotonic() - began:.0f} s, {member} is {'up' if is_up else 'silent'} and has taken {mib} MiB"
    )
    lab.ebb("chaos", "down", member)
    lab.expect(is_up and mib < 1536, lab.figure)
