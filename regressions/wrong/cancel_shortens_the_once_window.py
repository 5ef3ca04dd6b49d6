#!/usr/bin/env python3
# Expected to fail
"""A token of ONCE lasts for the `onceWindow` that was last asked for, and a repeat gets the first reply (docs/clients.md, Exactly once).

A slow shrink is under way. A separate `ebb apply` raises `onceWindow`, which takes effect. Then the shrink is cancelled.
--control ends the shrink with `ebb scale` instead.
"""

from harness import *

SPEC = {"coordinators": 3, "drainRate": "1MiB"}
PAYMENTS = [("ONCE", f"balance:{n}", "payment-1", "INCRBY", f"balance:{n}", 100) for n in range(200)]

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=120, members=6, onceWindow="2s", **SPEC)
    pay = lambda: Client(lab.url, 10).insist(PAYMENTS, time.monotonic() + 20)
    lab.scale(3)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=3, onceWindow="24h", **SPEC))
    time.sleep(3)
    assert set(pay()) == {100}
    time.sleep(8)
    assert set(pay()) == {100}, "the longer window isn't in force"
    assert lab.status()["state"] != "converged", "the shrink has ended too soon"
    words = ["scale", "db", "--members", 6] if "--control" in sys.argv else ["cancel", "db"]
    done = lab.ebb(*words, check=False)
    lab.say(f"ebb {words[0]}: exit {done.returncode}\n{done.stdout}{done.stderr}")
    time.sleep(5)
    twice = sum(reply != 100 for reply in pay())
    lab.expect(not twice, "repeats within the 24 h get their first reply")
    lab.figure = f"{twice} of {len(PAYMENTS)} payments counted twice"
