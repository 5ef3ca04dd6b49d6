"""Disks with a write cache that a power cut loses or tears, each with a real file system. Needs root, cc, /dev/fuse and losetup."""

import contextlib
import mmap
import uuid

from harness import *

ON, CUT_IN_A_FLUSH, CUT, OFF, FAIL = range(5)
OLD_OR_NEW, ANYTHING, ALL_OLD, ONE_BLOCK = range(4)


def run(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


class TornDisk:
    def __init__(self, power, name, top, mib, kind, options):
        self.power, self.name, self.top, self.options, self.server = power, name, top, options, None
        self.image, self.served, self.page = (power.lab.root / f"{name}.{it}" for it in ("img", "served", "control"))
        run("truncate", "-s", f"{mib}M", self.image)
        ext4 = ["-b4096", "-m0", "-E", "lazy_itable_init=0,lazy_journal_init=0"]
        run(f"mkfs.{kind}", "-q", *(ext4 if kind == "ext4" else ["-s", "size=4096"]), self.image)
        self.served.touch()
        self.page.write_bytes(bytes(4096))
        with self.page.open("r+b") as file:
            self.control = memoryview(mmap.mmap(file.fileno(), 4096)).cast("i")
        self.control[2] = 1000
        top.mkdir(parents=True, exist_ok=True, mode=0o700)
        self.attach()
        top.chmod(0o700)

    def attach(self):
        self.control[0] = ON
        self.server = subprocess.Popen([self.power.program, self.image, self.served, self.page], stdout=subprocess.PIPE)
        self.server.stdout.readline()
        self.device = run("losetup", "--find", "--show", self.served).strip()
        run("mount", "-o", self.options, self.device, self.top)

    def detach(self):
        if self.server:
            self.control[0] = FAIL
            # The home's goes first, with those below it, since a failed XFS resolves no path.
            subprocess.run(["umount", "--lazy", "--no-canonicalize", self.top], capture_output=True)
            subprocess.run(["losetup", "-d", self.device])
            # This is refused until the file system has let go of the device.
            is_free = lambda: not subprocess.run(["umount", self.served], capture_output=True).returncode
            assert self.power.lab.until(is_free, 20)
            self.server.kill()
            self.server.wait()
            self.server = None


class Power:
    """The home has one disk, and each host's folder another. Make it before `ebb up`, after `own_mounts()`."""

    def __init__(self, lab, hosts, mib=512, kind="ext4", options="defaults"):
        self.lab, self.program, self.disks = lab, lab.root / "torn_disk", []
        run("cc", "-O2", "-pthread", "-o", self.program, pathlib.Path(__file__).with_name("torn_disk.c"))
        clean = lab.clean

        def clean_all():
            for disk in self.disks:
                disk.control[0] = FAIL
            self.kill()
            [disk.detach() for disk in self.disks]
            clean()

        lab.clean = clean_all
        self.disks.append(TornDisk(self, "control", lab.home, 512, kind, options))
        for host in hosts:
            self.disks.append(TornDisk(self, host, lab.home / "hosts" / host, mib, kind, options))
        self.boot = lab.root / "boot_id"
        self.boot.write_text(f"{uuid.uuid4()}\n")
        run("mount", "--bind", self.boot, "/proc/sys/kernel/random/boot_id")
        run("sync", "-f", *(disk.top for disk in self.disks))

    def pids(self):
        """The processes of this lab's home."""
        found = []
        for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                is_ours = os.readlink(path.with_name("ns") / "net") == os.readlink("/proc/self/ns/net")
                if is_ours and str(self.lab.home).encode() in path.read_bytes():
                    found.append(int(path.parent.name))
        return found

    def kill(self):
        found = self.pids()
        for sign in signal.SIGSTOP, signal.SIGKILL:
            for pid in found:
                with contextlib.suppress(OSError):
                    os.kill(pid, sign)
        return found

    def cut(self, damage, patience=0.05):
        """Every disk loses power in its next flush, or after `patience`. Then the machines boot, and start nothing."""
        for disk in self.disks:
            disk.control[1] = damage(disk) if callable(damage) else damage
            disk.control[0] = disk.control[0] or CUT_IN_A_FLUSH
        self.lab.until(lambda: all(disk.control[0] == OFF for disk in self.disks), patience, 0.002)
        while any(disk.control[0] != OFF for disk in self.disks):
            for disk in self.disks:
                if disk.control[0] == CUT_IN_A_FLUSH:
                    disk.control[0] = CUT
            time.sleep(0.01)
        self.kill()
        for disk in self.disks:
            disk.control[0] = FAIL
        self.lab.until(lambda: not self.kill(), 10)
        torn = {disk.name: disk.control[4] for disk in self.disks}
        [disk.detach() for disk in self.disks]
        # `regressions/run` gives each script its own folder of marks.
        assert os.path.ismount("/dev/shm/ebb-0")
        for path in pathlib.Path("/dev/shm/ebb-0").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.boot.write_text(f"{uuid.uuid4()}\n")
        [disk.attach() for disk in self.disks]
        return torn
