#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""A change that won't fit is refused whole (docs/guarantees.md).

Three hosts have a thin volume each, in a pool with room for one copy of the data and not for three. The members are on three
other hosts, which are retired. Needs loop devices. With --control the three have plain folders in the pool.
"""

from harness import *

own_mounts()
with Lab() as lab:
    pool, spares = lab.root / "pool", ["a-2", "b-2", "c-2"]
    lab.mount(pool, "-t", "tmpfs", "-o", "size=280m", "tmpfs")
    for host in spares:
        if "--control" in sys.argv:
            (pool / host).mkdir()
        else:
            subprocess.run(["mkfs.ext4", "-q", pool / host, "1G"], check=True)
        lab.mount(
            lab.home / "hosts" / host / "volumes", "-o", "bind" if (pool / host).is_dir() else "loop", pool / host
        )
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.ebb("retire", *spares)
    lab.create(members=3, coordinators=3)
    lab.ebb("retire", *spares, "--undo")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(100)
    time.sleep(3)
    done = lab.ebb("retire", "a-1", "b-1", "c-1", "--dry-run", check=False)
    lab.expect(done.returncode and "won't fit" in done.stdout + done.stderr, "the dry run refuses")
    lab.figure = f"the dry run exits with {done.returncode}"
