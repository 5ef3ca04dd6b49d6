#!/usr/bin/env python3
"""A power cut at any step of writing a stamp must not make an original look like a copy.

`ebb up` stamps a home for the first time, again, and again after a backup has hard-linked the stamp. It is killed at each of its
calls that change a folder or sync one. The power then fails, with or without all that it did written out. That is on ext4, or
with `--xfs` or `--btrfs` on those. With `--control` it is not killed.
"""

# Expected to fail: it runs out of time, which is not traced.
import itertools

from backups import *

CALLS = ["fsync", "/^rename", "/^unlink", "ftruncate"]

own_mounts()
with Lab() as lab:
    cuts = 0
    kind = next((kind for kind in ["xfs", "btrfs"] if f"--{kind}" in sys.argv), "ext4")
    disk = Image(lab, lab.root / kind, [f"mkfs.{kind}"])
    lab.home = disk.path / "home"
    lab.homes.append(lab.home)
    lab.ebb("up", "--hosts", "none")
    lab.ebb("down")
    for before, call, is_written in itertools.product(["rm stamp-*", ":", "ln -f stamp-* .."], CALLS, [False, True]):
        for nth in itertools.count(999 if "--control" in sys.argv else 1):
            subprocess.run(["sh", "-ec", f"{before}; sync -f ."], cwd=lab.home, check=True)
            trace = ["strace", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={nth}"]
            done = subprocess.run([*trace, EBB, "--home", lab.home, "up"], capture_output=True, text=True)
            assert done.returncode in (0, -signal.SIGKILL), done.stderr
            if is_written:
                subprocess.run(["sync", "-f", disk.path], check=True)
            disk.cut_power()
            lab.ebb("down")
            disk.detach()
            disk.attach()
            cuts += 1
            again = lab.ebb("up", check=False)
            assert not again.returncode, f"on {kind}, after `{before}`, at {call} {nth}: {again.stderr}"
            lab.ebb("down")
            if not done.returncode:
                break
    lab.figure = f"{cuts} power cuts on {kind} raised no alarm"
