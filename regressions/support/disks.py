"""Shared by the scenarios about disks and room: a disk whose writes can fail, and load for any cluster."""

import contextlib

from harness import *


class FlakyDisk:
    """A real ext4 on a loop device, which holds these hosts' volumes. Make it before `ebb up`.

    Needs root, mkfs.ext4 and chattr. Writes fail while the device's backing file is immutable. That file
    lies on an ext4 of its own, so that it doesn't matter what $TMPDIR is on.
    """

    def __init__(self, lab, hosts):
        self.lab, self.hosts, self.top = lab, hosts, lab.root / "disk"
        self.image = lab.root / "backing" / "disk.img"
        lab.mount(self.image.parent, "-o", "loop", self.format(lab.root / "backing.img", 3072))
        self.format(self.image, 2048)
        self.attach()

    @staticmethod
    def format(image, mib):
        with image.open("wb") as file:
            file.truncate(mib * MIB)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image], check=True)
        return image

    def attach(self):
        # A timed commit of the journal during the fault would turn the file system read-only.
        self.lab.mount(self.top, "-o", "loop,commit=600", self.image)
        for host in self.hosts:
            (self.top / host).mkdir(exist_ok=True, mode=0o700)
            self.lab.mount(self.lab.home / "hosts" / host / "volumes", "--bind", self.top / host)

    def reboot(self):
        """An orderly reboot, which loses only the page cache: stop, unmount, mount, start."""
        self.lab.ebb("down")
        for _ in range(len(self.hosts) + 1):
            subprocess.run(["umount", self.lab.mounts[-1]], check=True)
            self.lab.mounts.pop()
        self.attach()
        self.lab.ebb("up")

    @contextlib.contextmanager
    def failing(self):
        subprocess.run(["sync", "--file-system", self.top], check=True)
        subprocess.run(["chattr", "+i", self.image], check=True)
        try:
            yield
        finally:
            subprocess.run(["chattr", "-i", self.image], check=True)

    def revive(self):
        """Reboots if the fault hit ext4's journal, since nothing else makes it take writes again."""
        try:
            (self.top / "probe").write_text("x")
        except OSError:
            self.lab.say("the fault turned the file system read-only, so it is mounted again")
            self.reboot()


def restarts(lab):
    return {name: pod["restarts"] for name, pod in lab.get("pods").items() if pod["role"] == "member"}


def stop_writers(lab):
    for writer in lab.writers:
        writer.stop.set()
    for writer in lab.writers:
        writer.join()


def put(url, prefix, count, size=8192):
    """Writes new keys. One that gets OOM isn't tried again. Returns the replies, counted by their first word."""
    client, seen, deadline = Client(url, 10), collections.Counter(), time.monotonic() + 30
    for at in range(0, count, 256):
        left = [("SET", key := f"{prefix}:{n}", value_of(key, size)) for n in range(at, min(count, at + 256))]
        while left:
            words = [reply.split()[0] for reply in client.batch(left)]
            final = {"OK", "OOM"} if time.monotonic() < deadline else set(words)
            seen.update(word for word in words if word in final)
            left = [command for command, word in zip(left, words) if word not in final]
            if set(words) - {"OK", "OOM", "MOVED"}:
                time.sleep(0.05)
    return seen
