#!/usr/bin/env python3
"""A home that has had no upgrade may be on a file system that is mounted `noexec`, and starts again after a package's update.

docs/upgrades.md: only "after its first upgrade or its conversion" must `releases/` allow execution. docs/deploy.md: "machines may
reboot at any time".

The unit runs 0.6.0, whose file is replaced by this build, as dpkg would do. Every process is then killed, and `ebb up` is run.

--control mounts the home without `noexec`.
"""

import harness
from harness import *

own_mounts()


def install(program):
    shutil.copy(program, lab.root / "ebb.dpkg-new")
    (lab.root / "ebb.dpkg-new").rename(lab.root / "ebb")


def processes():
    found = subprocess.run(["pgrep", "-f", f"internal [a-z]* {lab.home}"], capture_output=True, text=True)
    return [int(pid) for pid in found.stdout.split()]


with Lab() as lab:
    install(os.environ["EBB_0_6_0"])
    harness.EBB = str(lab.root / "ebb")
    lab.mount(lab.home, "-t", "tmpfs", "-o", "mode=700" + ",noexec" * ("--control" not in sys.argv), "tmpfs")
    unit = [harness.EBB, "--home", lab.home, "up", "--foreground", "--hosts", "a=1,b=1,c=1"]
    lab.children.append(service := subprocess.Popen(unit, env=lab.env))
    assert lab.until(lambda: lab.ebb("get", "hosts", check=False).stdout.count("-1 ") == 3, 40)
    lab.create(members=3, coordinators=3, shards=4)
    install(EBB)
    lab.until(lambda: (lab.home / "releases" / "first").exists(), 15)
    service.kill()
    while pids := processes():
        subprocess.run(["kill", "-KILL", *map(str, pids)], capture_output=True)
    done = lab.ebb("up", check=False)
    lab.figure = f"`ebb up` exits {done.returncode}: {done.stderr.splitlines()[-1:]}"
    if lab.expect(done.returncode == 0, "the machine starts again"):
        lab.converges(30)
