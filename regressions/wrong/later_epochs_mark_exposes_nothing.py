#!/usr/bin/env python3
"""Old disks "wait for `ebb recover` if anything shows that they are old" (CHANGELOG.md), and never at some later restart.

A home is backed up, takes writes in later epochs, and is put back. Every host but one has rebooted, so one member's marks still
name the lost commits. Its shards must not serve the old values. With `--control` no host reboots.
The backup is put back twice: as files, which must be refused, and as a snapshot of the disk's blocks.
"""

import contextlib

from backups import *

MARKS = pathlib.Path(f"/dev/shm/ebb-{os.geteuid()}/marks")
KEYS = [f"key:{n}" for n in range(500)]


def set_all(value):
    assert set(Client(lab.url).insist([("SET", key, value) for key in KEYS], time.monotonic() + 20)) == {"OK"}


own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=8)
    lab.url = lab.json("endpoint", "db")["url"]
    set_all("old")
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, lab.root / "backup"], check=True)
    disk.snapshot()
    lab.ebb("up")
    for _ in range(3):
        lab.converges(20)
        lab.ebb("delete", "pods", "--all")
    lab.converges(20)
    for _ in range(5):
        set_all("new")
    time.sleep(7)
    lab.ebb("down")
    rebooted = (
        [] if "--control" in sys.argv else [str(lab.home / "hosts" / host) for host in ("a-1", "b-1", "c-1", "d-1")]
    )
    for owner in MARKS.glob("*/owner"):
        with contextlib.suppress(OSError):
            if os.readlink(owner) in rebooted:
                shutil.rmtree(owner.parent)
    shutil.rmtree(lab.home)
    subprocess.run(["cp", "-a", lab.root / "backup", lab.home], check=True)
    expect_refusal(lab)
    disk.roll_back()
    lab.ebb("up")
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    status = lab.status()
    old = Client(lab.url, 6).insist([("GET", key) for key in KEYS], time.monotonic() + 3).count(b"old")
    lab.expect(not old, "no key has gone back")
    lab.figure = f"{old} of {len(KEYS)} keys went back; status says {status['state']} and {status['safety']}"
