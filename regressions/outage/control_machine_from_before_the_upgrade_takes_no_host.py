#!/usr/bin/env python3
"""A control machine that is put back from before the upgrade to 0.6.0 takes its hosts again, and brings deleted pods back.

docs/adoption.md: the store may be "put back from a backup", and Ebb then adopts what it lacks from the hosts.

The installation came to 0.5.0 (EBB_PREVIOUS) from 0.4.0 (EBB_0_4_0), so its homes note which program to run. The control
machine's home is backed up, and the installation is upgraded and finalized. The spec then gets `maxP99`, which is new in 0.6.0.
The control machine is put back from that backup, and started with the new `ebb`, which runs the program that the home notes.

--control takes the backup just after the finalize, still before the change of the spec.
"""
# Expected to fail: the bug is open.

import harness
from harness import *

HOSTS = ["a-1", "b-1", "c-1", "d-1"]


def upgrade(program):
    lab.ebb("upgrade", "--to", program, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "90s")
    lab.ebb("upgrade", "--finalize")
    harness.EBB = program


def back_up():
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, backup], check=True)
    lab.ebb("up")
    lab.ebb("wait", "db", "--timeout", "60s")


with Lab() as lab:
    signal.alarm(280)
    is_control, backup, harness.EBB = "--control" in sys.argv, lab.root / "backup", os.environ["EBB_0_4_0"]
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for number, name in enumerate(HOSTS, 2):
        lab.agent(name, name, name[0], f"127.0.0.{number}")
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == len(HOSTS), 30)
    lab.create(members=4, coordinators=3, shards=4)
    upgrade(os.environ["EBB_PREVIOUS"])
    if not is_control:
        back_up()
    upgrade(EBB)
    if is_control:
        back_up()
    lab.load(1)

    lab.create(members=4, coordinators=3, shards=4, maxP99="50ms")

    lab.ebb("down")
    shutil.rmtree(lab.home)
    backup.rename(lab.home)
    lab.say(lab.ebb("up", "--from-copy", check=False).stderr)
    is_adopted = lab.until(lambda: "maxP99" in lab.ebb("get", "clusters", "-o", "json", check=False).stdout, 60, 1)
    lab.say(lab.ebb("get", "controllers").stdout + lab.ebb("get", "hosts").stdout)
    lab.say([line for line in lab.children[0].log.read_text().splitlines() if "WARN" in line][-1:])
    lab.expect(is_adopted, "the store has the latest spec within a minute")
    lab.converges(10)
    lab.figure = f"{sum(it['ready'] for it in lab.get('hosts').values())} of {len(HOSTS)} hosts are ready"
