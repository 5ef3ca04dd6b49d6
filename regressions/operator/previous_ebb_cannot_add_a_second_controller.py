#!/usr/bin/env python3
"""A lone controller was upgraded from the release before (EBB_PREVIOUS). Before finalizing, an admin adds a controller with that `ebb`.

`ebb up` works "whichever `ebb` you run", and you "replace your own `ebb` once you have finalized" (docs/upgrades.md).
With `--control` the admin uses the new `ebb`.
"""

import harness
from harness import *

with Lab() as lab:
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "90s")
    if "--control" in sys.argv:
        harness.EBB = EBB
    lab.homes.append(home := lab.root / "control-2")
    join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token", "--listen", "127.0.0.2:7400"]
    done = lab.ebb("up", *join, home=home, check=False)
    lab.say(done.stderr)
    lab.expect(done.returncode == 0 and len(lab.get("controllers")) == 2, "the second controller joins")
    lab.figure = f"`ebb up --join` exited {done.returncode}"
