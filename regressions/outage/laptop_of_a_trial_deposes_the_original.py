#!/usr/bin/env python3
"""A stopped home with five controllers is copied, and the copy is tried with `--from-copy`. An admin looks at it from a laptop.

The copy is stopped and the original started, so the two never run together. The laptop is connected to the original again.
Trying a copy does its original no harm: the controllers must keep their logs and lead, and a deleted pod must return.
With --control the laptop never looks at the copy.
"""

from backups import *

with Lab() as lab:
    trial, laptop = lab.root / "trial", lab.root / "laptop"
    lab.homes.append(trial)

    def look_at(home):
        url = "https://" + (home / "orchestrator" / "address").read_text().strip()
        lab.ebb("connect", url, "--token-file", home / "token", home=laptop, check=False)
        return lab.ebb("status", home=laptop, check=False)

    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", 5)
    lab.create(members=3, coordinators=3, shards=4)
    assert look_at(lab.home).returncode == 0
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, trial], check=True)
    lab.ebb("up", "--from-copy", home=trial)
    if "--control" not in sys.argv:
        assert look_at(trial).returncode == 0
    lab.ebb("down", home=trial)

    lab.ebb("up")
    lab.converges(30)
    done = look_at(lab.home)
    lab.expect(done.returncode == 0, f"`ebb status` on the laptop works {done.stderr.strip()}")
    works = lambda: lab.ebb("status", check=False).returncode == 0
    if lab.expect(lab.until(works, 20), "`ebb status` on the original's own machine works"):
        lab.ebb("delete", "pods", "--all")
        lab.converges(30)
    aside = list(lab.home.rglob("raft/log.before-*"))
    lab.expect(not aside, "the original's controllers keep their logs")
    lab.figure = f"{len(aside)} of the original's 5 controllers gave up their logs"
