"""Shared by the scenarios about old data: copies of files, which stamps give away, and snapshots of blocks, which they can't."""

import atexit
import contextlib
import fcntl
import struct

from harness import *

SHUT_DOWN, NO_FLUSH = 0x8004587D, 2


class Image:
    """A real file system on a loop device, mounted at `path`. Call `own_mounts()` first."""

    def __init__(self, lab, path, mkfs=("mkfs.ext4",), mib=4096):
        self.lab, self.path = lab, path
        folder = pathlib.Path(tempfile.mkdtemp(prefix="ebb-image-"))
        atexit.register(shutil.rmtree, folder)
        self.file, self.saved = folder / "disk", folder / "snapshot"
        with self.file.open("wb") as file:
            file.truncate(mib * MIB)
        subprocess.run([*mkfs, "-q", self.file], check=True, capture_output=True)
        self.attach()

    def attach(self):
        self.lab.mount(self.path, "-o", "loop", self.file)

    def detach(self, *flags):
        assert self.lab.until(lambda: not subprocess.run(["umount", "--quiet", *flags, self.path]).returncode, 15)
        self.lab.mounts.remove(self.path)

    def snapshot(self):
        subprocess.run(["fsfreeze", "--freeze", self.path], check=True)
        try:
            subprocess.run(["cp", self.file, self.saved], check=True)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.path], check=True)

    def roll_back(self):
        if self.path in self.lab.mounts:
            self.detach()
        subprocess.run(["cp", "--remove-destination", self.saved, self.file], check=True)
        self.attach()

    def cut_power(self):
        """Nothing more reaches the device until it is attached again."""
        assert os.path.ismount(self.path)
        folder = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", NO_FLUSH))
        finally:
            os.close(folder)


def drop_marks(folder):
    """Does to the stopped homes in this folder what a reboot would."""
    for owner in pathlib.Path(f"/dev/shm/ebb-{os.geteuid()}/marks").iterdir():
        with contextlib.suppress(OSError):
            if not owner.is_symlink() and (owner / "owner").readlink().is_relative_to(folder):
                shutil.rmtree(owner)


def expect_refusal(lab, what="the copy"):
    done = lab.ebb("up", check=False)
    started = lab.json("down")["stopped"]
    is_refused = done.returncode == 3 and "--from-copy" in done.stderr and "missing" in done.stderr
    return lab.expect(is_refused and not started, f"`ebb up` refuses {what}, says why, and starts nothing")


def up_from_copy(lab):
    expect_refusal(lab)
    lab.expect("missing" in lab.ebb("up", "--from-copy").stderr, "`--from-copy` says what may be missing")
