#!/usr/bin/env python3
"""A staying member frees its copy of a shard that has moved away (docs/internals/storage.md), or adding members would give no room.

A cluster with a backup grows from 3 members to 9, with no fault.
With --cancel there is no backup: a pod restarts during a shrink, which is then cancelled. --control leaves out the backup, or the restart.
"""

from harness import *

control, cancel = "--control" in sys.argv, "--cancel" in sys.argv


def surplus():
    """For each member, the MiB of tables beyond what its shards take."""
    members, found = lab.members(), {}
    for name, volume in lab.get("volumes").items():
        sizes = subprocess.run(["find", volume["path"], "-name", "*.table", "-printf", "%s\n"], capture_output=True)
        found[name] = (sum(map(int, sizes.stdout.split())) - members[name]["bytes"]) // MIB
    return {name: mib for name, mib in found.items() if mib > 4}


with Lab() as lab:
    (lab.root / "backup").mkdir()
    spec = {"members": 6} if cancel else {"members": 3, "backup": {"to": f"file://{lab.root}/backup"}}
    if control:
        spec.pop("backup", None)
    lab.start("--hosts", "a=3,b=3,c=3", mib=120, coordinators=3, shards=48, **spec)
    # This pushes the rows out of memory, into tables.
    for _ in range(40):
        Client(lab.url, 10).insist([("SET", f"pad:{n}", bytes(16384)) for n in range(128)], time.monotonic() + 10)
    if cancel:
        leavers = lab.scale(3, "--drain-rate", "4MiB")
        time.sleep(11)
        lab.ebb("pause", "db")
        if not control:
            spared = [*leavers, lab.status()["coordinatorHealth"]["leader"]]
            lab.ebb("delete", "pods", next(member for member in lab.members() if member not in spared))
        time.sleep(4)
        lab.ebb("cancel", "db")
        lab.ebb("resume", "db")
    else:
        lab.scale(9)
    lab.converges(40)
    lab.expect(lab.until(lambda: not surplus(), 70, 1), "the spare copies are gone within 70 s")
    lab.figure = f"MiB of tables that belong to no shard: {surplus()}"
