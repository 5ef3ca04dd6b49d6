#!/usr/bin/env python3
"""Every disk in one zone of five takes 100 ms to sync. After 25 s, either writes must go round that zone, as they
would if it were down, or `status` must name one of its members.

With --control only one of the zone's three members is slow.
"""

from harness import *


def slow_writes():
    client, slow = Client(lab.url), 0
    for number in range(100):
        began = time.monotonic()
        client.call("SET", f"probe:{number}", 1)
        slow += time.monotonic() - began > 0.09
    return slow


with Lab() as lab:
    lab.start()
    zone = [name for name, member in lab.members().items() if member["zone"] == "e"]
    bench = [EBB, "--home", lab.home, "bench", "db", "--rate", "1000", "--duration", "100s"]
    lab.children.append(subprocess.Popen(bench, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(3)
    lab.ebb("chaos", "slow", *(zone[-1:] if "--control" in sys.argv else zone), "--disk", "100ms")
    time.sleep(25)
    slow, complaints = slow_writes(), lab.complaints()
    is_named = any(name in complaints for name in [*zone, "zone e"])
    lab.show()
    lab.expect(slow < 10 or is_named, "writes go round the slow disks, or status names them")
    lab.figure = f"{slow}% of writes took 90 ms or more, and status named {'the cause' if is_named else 'nothing'}"
    lab.ebb("chaos", "heal")
