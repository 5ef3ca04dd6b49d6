#!/usr/bin/env python3
"""The power fails on the machines of three controllers, and one doesn't boot again.

The other two must wait and say why, then lead after `--recover-controllers`, and have every request.
When the third boots after all, it must take part again.
With --control no machine reboots.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, shards=4)
    second, third = others = [lab.root / name for name in ("second", "third")]
    lab.homes += others
    for port, home in enumerate(others, 7401):
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"127.0.0.1:{port}", home=home)
    ready = lambda: sum(row["ready"] for row in lab.json("get", "controllers"))
    assert lab.until(lambda: ready() == 3, 10)
    lab.ebb("pause", "db")
    pids = [row["pid"] for row in lab.json("get", "controllers")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for home in lab.homes:
        lab.ebb("down", home=home)
    if "--control" not in sys.argv:
        drop_marks(lab.root)
    began = time.monotonic()
    boots = [subprocess.Popen([EBB, "--home", home, "up"]) for home in (lab.home, second)]
    if "--control" not in sys.argv:
        time.sleep(15)
        refusal = lab.ebb("status", "db", check=False).stderr
        lab.expect("--recover-controllers" in refusal, f"`status` says why they wait: {refusal}")
        [boot.kill() for boot in boots]
        lab.ebb("up", "--recover-controllers")
        boots = [subprocess.Popen([EBB, "--home", home, "up"]) for home in (lab.home, second)]
    lab.expect([boot.wait() for boot in boots] == [0, 0], "`ebb up` succeeds on both")
    lab.figure = f"two controllers led after {time.monotonic() - began:.0f} s"
    lab.expect(lab.status()["paused"], "the last request stands")
    lab.ebb("resume", "db")
    lab.converges(20)
    lab.ebb("up", home=third)
    lab.expect(lab.until(lambda: ready() == 3, 20), "the third takes part again")
