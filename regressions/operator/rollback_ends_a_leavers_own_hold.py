#!/usr/bin/env python3
"""Promise (planning.md#limits): "Each leaver keeps the limits that it was given, whoever asks for something else". upgrades.md: "A shrink
goes on meanwhile", and names no cost of a rollback.

Before the finalize, a shrink is held by the spec's `hold`. A file then takes that key out and shrinks further; 0.6.1 says that the first
leaver keeps its hold. The upgrade is rolled back. --control leaves the rollback out.
"""

# Expected to fail: 0.6.0 has no record of each leaver's limits.
import harness
from harness import *

with Lab() as lab:
    signal.alarm(280)
    harness.EBB = os.environ["EBB_0_6_0"]
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=4, hold="1h")
    lab.load(1)
    harness.EBB = EBB
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "150s")
    [leaver] = lab.scale(5)
    path = pathlib.Path(lab.get("volumes")[leaver]["path"])
    assert lab.until(lambda: lab.status()["drain"].get("heldUntil"), 40)
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(members=4, coordinators=3, shards=4)).stderr)
    time.sleep(8)
    assert path.exists()
    if "--control" not in sys.argv:
        done = lab.ebb("upgrade", "--rollback")
        lab.say(done.stdout + done.stderr)
    is_gone = lab.until(lambda: not path.exists(), 50)
    lab.expect(not is_gone, f"{leaver} is kept for its hour")
    lab.figure = f"its volume was {'destroyed' if is_gone else 'kept'}"
