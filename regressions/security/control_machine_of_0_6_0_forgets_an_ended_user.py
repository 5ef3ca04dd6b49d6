#!/usr/bin/env python3
"""A control machine that is put back to 0.6.0 after a finalize drops no field that 0.6.1 has added to the record of requests.

docs/backups.md: "a removed user or a rotated password doesn't come back". A destroyed cluster's record keeps its last users for that,
in a field that 0.6.0 (EBB_0_6_0) doesn't know, though both releases write format 3.

The control machine's home is backed up on 0.6.0, and the installation is upgraded and finalized. A cluster is backed up, loses a user,
and is destroyed. The control machine is then put back with its old program, and the cluster is restored with its users.

--control takes the backup just after the finalize.
"""

import harness
from harness import *

HOSTS, OLD = ["a-1", "b-1", "c-1"], os.environ["EBB_0_6_0"]


def back_up():
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, backup], check=True)
    lab.ebb("up")


with Lab() as lab:
    signal.alarm(250)
    is_control, backup, store = "--control" in sys.argv, lab.root / "backup", f"file://{lab.root}/backups"
    harness.EBB = OLD
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for number, name in enumerate(HOSTS, 2):
        lab.agent(name, name, name[0], f"127.0.0.{number}")
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == len(HOSTS), 30)
    if not is_control:
        back_up()
    assert lab.until(lambda: lab.ebb("upgrade", "--to", EBB, check=False).returncode == 0, 30, 1)
    assert lab.until(lambda: lab.ebb("upgrade", "--finalize", check=False).returncode == 0, 120, 1)
    harness.EBB = EBB
    if is_control:
        back_up()

    lab.create(members=3, coordinators=3, shards=4)
    for name in "kept", "removed":
        lab.ebb("user", "add", "db", name)
    lab.ebb("backup", "create", "db", "--to", store)
    lab.ebb("user", "remove", "db", "removed")
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")

    lab.ebb("down")
    shutil.rmtree(lab.home)
    backup.rename(lab.home)
    harness.EBB = EBB if is_control else OLD
    lab.say(lab.ebb("up", "--from-copy", check=False).stderr)
    harness.EBB = EBB
    version = lab.ebb("--version").stdout.split()[1]
    assert lab.until(lambda: version in lab.ebb("get", "controllers", check=False).stdout, 60)
    restore = lambda: lab.ebb("restore", "db", "--from", store, "--with-users", check=False)
    assert lab.until(lambda: restore().returncode == 0, 60, 1)
    lab.ebb("wait", "db", "--timeout", "60s")
    users = sorted(it["name"] for it in lab.json("user", "list", "db"))
    lab.expect(users == ["default", "kept"], "only the user that was kept is back")
    lab.figure = f"the restored cluster has the users {users}"
