#!/usr/bin/env python3
# Expected to fail
"""A home that began on EBB_OLD (735e710f), and so has a shared token, is upgraded from EBB_PREVIOUS, but not finalized.

It is stopped and copied, and adding controllers is rehearsed on the copy, at the same address. A laptop with the shared token runs
`ebb status` then, and again once the copy is stopped and the original started. Trying a copy does its original no harm, so that
must go on leading. With --control the upgrade is finalized first.
"""

import harness
from harness import *

with Lab() as lab:
    trial, laptop, shared = lab.root / "trial", lab.root / "laptop", lab.root / "shared-token"
    lab.homes.append(trial)
    harness.EBB = os.environ["EBB_OLD"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    shutil.copy(lab.home / "token", shared)
    lab.ebb("down")
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up")
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all")
    harness.EBB = EBB
    if "--control" in sys.argv:
        lab.ebb("upgrade", "--finalize")

    lab.create(members=3, coordinators=3, shards=4)
    lab.ebb("connect", "https://127.0.0.1:7400", "--token-file", shared, home=laptop)
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, trial], check=True)
    lab.ebb("up", "--from-copy", home=trial)
    lab.ebb("up", "--controllers", 3, home=trial)
    lab.ebb("status", home=laptop)
    lab.ebb("down", home=trial)

    lab.ebb("up")
    lab.converges(30)
    done = lab.ebb("status", home=laptop, check=False)
    lab.say(f"`ebb status` on the laptop: exit {done.returncode} {done.stderr.strip()}")
    leads = lab.until(lambda: lab.ebb("status", check=False).returncode == 0, 20)
    if lab.expect(leads, "`ebb status` on the original's own machine works"):
        lab.ebb("delete", "pods", "--all")
        lab.converges(30)
    lab.figure = f"the original {'leads' if leads else 'has no leader'}"
