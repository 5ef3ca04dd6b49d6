#!/usr/bin/env python3
# Expected to fail
"""A second controller's machine is added, and dies before its controller has started. Later the first machine reboots.

`ebb up` must bring the orchestrator back. With `--control` nobody tries to join.
"""

from backups import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400", mib=1, members=3, coordinators=3, shards=4)
    if "--control" not in sys.argv:
        lab.homes.append(second := lab.root / "second")
        # The join fails at the first file that it writes once it has been added.
        (second / "controller-addresses").mkdir(parents=True)
        flags = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token", "--advertise", "127.0.0.2"]
        lab.say(lab.ebb("up", *flags, home=second, check=False).stderr)
    assert lab.until(lambda: [row["ready"] for row in lab.json("get", "controllers")] == [True], 15)

    lab.ebb("down")
    drop_marks(lab.root)
    lab.children.append(up := subprocess.Popen([EBB, "--home", lab.home, "up"], env=lab.env))
    lab.until(lambda: up.poll() is not None, 40)
    lab.figure = f"after the reboot, `ebb up` exited {up.poll()}"
    lab.expect(up.poll() == 0, "`ebb up` succeeds within 40 s of the reboot")
