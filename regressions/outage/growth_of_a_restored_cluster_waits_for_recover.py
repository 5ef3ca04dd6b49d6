#!/usr/bin/env python3
"""A plain `ebb scale` ends without a person, and one crash doesn't stop writes, also in a restored cluster.

A home is backed up. The cluster grows by one member, on a new host, and runs on. The home is put back, and the five hosts that it
had have rebooted. The cluster converges as `safe` and takes writes. The sixth host, which is empty but has not rebooted, joins again
and the cluster grows onto it. One member is then killed.

With `--control` that host has rebooted too.
"""

import contextlib

from backups import *

MARKS = pathlib.Path(f"/dev/shm/ebb-{os.geteuid()}/marks")


def grow():
    lab.ebb("up", "--hosts", "a=2,b=1,c=1,d=1,e=1")
    lab.ebb("scale", "db", "--zones", "a=2,b=1,c=1,d=1,e=1")


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=8)
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, lab.root / "backup"], check=True)
    grow()
    for _ in range(4):
        lab.converges(20, 6)
        lab.ebb("delete", "pods", "--all")
    lab.converges(20, 6)
    lab.ebb("down")
    rebooted = ["a-1", "b-1", "c-1", "d-1", "e-1"] + ["a-2"] * ("--control" in sys.argv)
    for owner in MARKS.glob("*/owner"):
        with contextlib.suppress(OSError):
            if os.readlink(owner) in [str(lab.home / "hosts" / host) for host in rebooted]:
                shutil.rmtree(owner.parent)
    shutil.rmtree(lab.home)
    subprocess.run(["cp", "-a", lab.root / "backup", lab.home], check=True)
    up_from_copy(lab)
    lab.converges(20, 5)
    lab.load(1)
    grow()
    grew = lab.converges(15, 6)
    acked = lab.acked()
    time.sleep(2)
    said, acked = lab.ebb("status", "db").stdout.splitlines()[0], lab.acked() - acked
    lab.expect("REFUSING" not in said or not acked, f"`{said}` is true, with {acked} writes acknowledged in 2 s")
    lab.ebb("chaos", "kill", "db-2")
    time.sleep(1)
    refused = lab.fill(1, "later", patience=15)
    lab.expect(not refused, "every shard takes writes after one member is killed")
    lab.figure = f"it {'grew' if grew else 'did not grow'}, and after one kill {refused} of 128 writes were refused"
    if not grew:
        lab.recover()
        lab.converges(30, 6)
