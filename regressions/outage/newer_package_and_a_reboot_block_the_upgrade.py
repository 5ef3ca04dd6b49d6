#!/usr/bin/env python3
"""Once a newer package is installed, a machine may reboot, and comes back with the release that it ran.

docs/deploy.md: "With these services, machines may reboot at any time". docs/upgrades.md: the home keeps the running program "until
`ebb upgrade` or `ebb down`".

The program's file is replaced by EBB_NEXT, as dpkg would do. Every process is then killed, and `ebb up` is run from the new file.

--control replaces the file only after that.
"""

import harness
from harness import *


def install(program):
    shutil.copy(program, lab.root / "ebb.dpkg-new")
    (lab.root / "ebb.dpkg-new").rename(lab.root / "ebb")


def versions():
    return {it["version"] for kind in ("controllers", "hosts") for it in lab.json("get", kind)}


def processes():
    found = subprocess.run(["pgrep", "-f", f"internal [a-z]* {lab.home}"], capture_output=True, text=True)
    return [int(pid) for pid in found.stdout.split()]


with Lab() as lab:
    install(EBB)
    harness.EBB = str(lab.root / "ebb")
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    before = versions()
    if "--control" not in sys.argv:
        install(os.environ["EBB_NEXT"])
        lab.until(lambda: (lab.home / "releases" / "first").exists(), 20)
    while pids := processes():
        subprocess.run(["kill", "-KILL", *map(str, pids)], capture_output=True)
    lab.say(lab.ebb("up").stderr)
    lab.figure = f"it ran {before}, and runs {versions()}"
    lab.expect(versions() == before, "the reboot changes no release")
    lab.converges(30)

    install(os.environ["EBB_NEXT"])
    lab.ebb("down")
    lab.ebb("up")
    lab.expect(not versions() & before, "after `ebb down`, the new program starts")
    lab.converges(30)
