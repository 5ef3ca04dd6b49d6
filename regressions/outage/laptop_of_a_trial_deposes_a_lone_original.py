#!/usr/bin/env python3
"""A stopped home with a lone controller is copied, and adding controllers is rehearsed on the copy, at the same address.

An admin's laptop runs `ebb status` then, and again once the copy is stopped and the original started. Trying a copy does its
original no harm, so that must go on leading. With --control the laptop never looks at the copy.
"""

from backups import *

with Lab() as lab:
    trial, laptop = lab.root / "trial", lab.root / "laptop"
    lab.homes.append(trial)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, shards=4)
    lab.ebb("connect", "https://127.0.0.1:7400", "--token-file", lab.home / "token", home=laptop)
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, trial], check=True)
    lab.ebb("up", "--from-copy", home=trial)
    lab.ebb("up", "--controllers", 3, home=trial)
    if "--control" not in sys.argv:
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
