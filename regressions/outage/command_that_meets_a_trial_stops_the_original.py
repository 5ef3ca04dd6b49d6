#!/usr/bin/env python3
"""A stopped home with a lone controller is copied, and adding controllers is rehearsed on the copy, at the same address.

Meanwhile an admin runs `ebb status` in the original's home. Trying a copy does its original no harm, so that must start and lead
once the copy is stopped. With --control the command is left out.
"""

from harness import *

with Lab() as lab:
    trial = lab.root / "trial"
    lab.homes.append(trial)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, shards=4)
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, trial], check=True)
    lab.ebb("up", "--from-copy", home=trial)
    lab.ebb("up", "--controllers", 3, home=trial)
    if "--control" not in sys.argv:
        lab.say(f"`ebb status` in the original's home: exit {lab.ebb('status', check=False).returncode}")
    lab.ebb("down", home=trial)

    done = lab.ebb("up", check=False)
    if lab.expect(done.returncode == 0, f"the original starts {done.stderr.strip()}"):
        lab.converges(30)
    lab.figure = f"`ebb up` on the original exits {done.returncode}"
