#!/usr/bin/env python3
"""Ebb plans by the real file systems under its hosts (docs/capacity.md), so a dry run refuses what won't fit.

Three hosts have a subvolume each of one btrfs, which has room for one copy of the data and not for three. The members
are on three other hosts, which are retired. Needs root and mkfs.btrfs. With --control the three have plain folders.
"""

from harness import *

own_mounts()
control = "--control" in sys.argv

with Lab() as lab:
    image, top = lab.root / "disk.img", lab.root / "disk"
    with image.open("wb") as file:
        file.truncate(440 * MIB)
    subprocess.run(["mkfs.btrfs", "-q", "--mixed", image], check=True)
    lab.mount(top, "-o", "loop", image)
    for host in ["a-2", "b-2", "c-2"]:
        subprocess.run([*(["mkdir"] if control else ["btrfs", "-q", "subvolume", "create"]), top / host], check=True)
        lab.mount(lab.home / "hosts" / host / "volumes", "--bind", top / host)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2", "--ports", free_ports(40))
    lab.ebb("retire", "a-2", "b-2", "c-2")
    lab.create(members=3, coordinators=3)
    lab.ebb("retire", "a-2", "b-2", "c-2", "--undo")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(100)
    time.sleep(3)
    done = lab.ebb("retire", "a-1", "b-1", "c-1", "--dry-run", check=False)
    lab.say(done.stdout + done.stderr)
    lab.expect(done.returncode and "won't fit" in done.stdout + done.stderr, "the dry run refuses")
    lab.figure = f"the dry run exits with {done.returncode}"
