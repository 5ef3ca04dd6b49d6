#!/usr/bin/env python3
"""A control machine that is put back from before the upgrade to 0.6.0 loses no request that was made after the finalize.

docs/adoption.md: "An `ebb` command that exited 0 stands all the same." docs/planning.md: a hold keeps the drained leavers, so
that `ebb cancel` can still keep them.

The installation came to 0.5.0 (EBB_PREVIOUS) from 0.4.0 (EBB_0_4_0), so its homes note which program to run. The control
machine's home is backed up, and the installation is upgraded and finalized. Hosts get labels, and a shrink gets a hold of a day.
The control machine is then put back from that backup, and started with the new `ebb`, which runs the program that the home notes.

--control takes the backup just after the finalize, still before the labels and the shrink.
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


def labelled():
    return sorted(name for name, host in lab.get("hosts").items() if host.get("labels"))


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

    lab.ebb("label", *HOSTS, "pool=gold")
    (leaver,) = lab.scale(3, "--hold", "24h")
    assert lab.until(lambda: "drained" in lab.stages()[leaver], 60)
    time.sleep(3)
    assert leaver in lab.get("volumes") and labelled() == HOSTS

    lab.ebb("down")
    shutil.rmtree(lab.home)
    backup.rename(lab.home)
    lab.say(lab.ebb("up", "--from-copy", check=False).stderr)
    version = lab.ebb("--version").stdout.split()[1]
    assert lab.until(lambda: version in lab.ebb("get", "controllers", check=False).stdout, 60)
    lab.until(lambda: "db" in lab.get("clusters") and leaver not in lab.get("volumes"), 20, 1)
    lab.show()
    is_kept = lab.expect(leaver in lab.get("volumes"), f"the held leaver {leaver} still has its volume")
    lab.expect(labelled() == HOSTS, f"the hosts have their labels: {labelled()}")
    lab.figure = (
        f"the leaver is {'kept' if is_kept else 'destroyed'}, and {len(labelled())} of {len(HOSTS)} hosts have labels"
    )
