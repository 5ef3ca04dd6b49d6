"""Virtual machines, each with its own kernel, ext4 disk and address, driven through their consoles."""

import queue
import re
import shutil
import socket
import subprocess
import sys
import threading
from pathlib import Path

NETWORK = "192.0.2"
MODULES = [
    "virtio_ring",
    "virtio",
    "virtio_pci_modern_dev",
    "virtio_pci_legacy_dev",
    "virtio_pci",
]
MODULES += ["virtio_blk", "failover", "net_failover", "virtio_net"]
INIT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /data /tmp/breakpoints
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
mkdir /dev/shm; mount -t tmpfs shm /dev/shm
for module in {" ".join(MODULES)}; do insmod /modules/$module.ko; done
ip link set lo up; ip link set eth0 up; ip address add $address/24 dev eth0
mount -t ext4 /dev/vda /data || exit
export EBB_HOME=/data/ebb EBB_BREAKPOINTS=/tmp/breakpoints
stty -echo; echo booted
while read -r line; do eval "$line" < /dev/null; done
"""


def run(*words, **options):
    return subprocess.run(
        [str(word) for word in words],
        check=True,
        capture_output=True,
        text=True,
        **options,
    ).stdout


def make_network():
    """The caller is in a network namespace of its own, so nothing leads out of it."""
    run("ip", "link", "set", "lo", "up")
    run(
        "ip",
        "link",
        "add",
        "lan",
        "address",
        "02:00:00:00:00:01",
        "up",
        "type",
        "bridge",
    )
    run("ip", "address", "add", f"{NETWORK}.1/24", "dev", "lan")


def make_boot_files(kernel_package, ebb, folder):
    root = folder / "root"
    libraries = re.findall(r"/\S+", run("ldd", ebb))
    files = {
        "bin/ebb": ebb,
        "bin/busybox": shutil.which("busybox"),
        **{path[1:]: path for path in libraries},
    }
    files |= {
        f"modules/{name}.ko": next(kernel_package.rglob(f"{name}.ko"))
        for name in MODULES
    }
    for name, source in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, root / name)
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    run("sh", "-c", "find . | cpio -o -H newc > ../initrd", cwd=root)
    shutil.rmtree(root)
    shutil.copy(next(kernel_package.rglob("vmlinuz*")), folder / "kernel")


class Machine:
    def __init__(self, name, number, folder):
        self.name, self.zone, self.number, self.folder = name, name[0], number, folder
        self.address, self.tap, self.image = (
            f"{NETWORK}.{number}",
            f"tap{number}",
            folder / f"{name}.img",
        )
        self.qemu = None
        run("ip", "tuntap", "add", self.tap, "mode", "tap")
        run("ip", "link", "set", self.tap, "up", "master", "lan")
        run(
            "mke2fs",
            "-t",
            "ext4",
            "-b",
            4096,
            "-E",
            "lazy_itable_init=0",
            self.image,
            "1G",
        )

    def power_on(self):
        ours, theirs = socket.socketpair()
        disk = [
            sys.executable,
            Path(__file__).with_name("disk.py"),
            self.image,
            str(ours.fileno()),
        ]
        qemu = f"""qemu-system-x86_64 -accel tcg -cpu max -m 768 -nodefaults -display none -no-reboot
            -serial stdio -kernel kernel -initrd initrd
            -blockdev driver=nbd,node-name=disk,server.type=fd,server.str={theirs.fileno()}
            -device virtio-blk-pci,drive=disk,write-cache=on,discard=off,write-zeroes=off
            -netdev tap,id=lan,ifname={self.tap},script=no,downscript=no
            -device virtio-net-pci,netdev=lan,romfile=,mac=02:00:00:00:00:{self.number:02x}""".split()
        qemu += ["-append", f"console=ttyS0 quiet panic=-1 address={self.address}"]
        pipes = {"stdout": subprocess.PIPE, "text": True, "errors": "replace"}
        with ours, theirs:
            self.disk = subprocess.Popen(disk, pass_fds=[ours.fileno()], **pipes)
            pipes |= {"stdin": subprocess.PIPE, "stderr": subprocess.STDOUT}
            self.qemu = subprocess.Popen(
                qemu, pass_fds=[theirs.fileno()], cwd=self.folder, **pipes
            )
        self.lines, self.stopped = queue.SimpleQueue(), threading.Event()
        threading.Thread(
            target=self.listen,
            args=[self.qemu.stdout, self.lines, self.stopped],
            daemon=True,
        ).start()
        self.read_until("booted")

    @staticmethod
    def listen(console, lines, stopped):
        for line in map(str.rstrip, console):
            stopped.set() if line == "reached" else lines.put(line)
        lines.put(None)

    def read_until(self, marker):
        said = []
        while (line := self.lines.get(timeout=180)) is not None:
            if line.endswith(marker):
                return "\n".join(said)
            said.append(line)
        raise RuntimeError("\n".join([f"{self.name} stopped:", *said]))

    def sh(self, script):
        print(f"{script}\necho finished", file=self.qemu.stdin, flush=True)
        return self.read_until("finished")

    def arm(self, step):
        """Sets `stopped` once a process on this machine has stopped at that breakpoint."""
        file = f"$EBB_BREAKPOINTS/{step}"
        self.sh(
            f"touch {file}; (while [ -e {file} ]; do usleep 20000; done; echo reached) &"
        )


def cut_power(machines):
    """Returns how many sectors the disks' caches lost."""
    running = [machine for machine in machines if machine.qemu]
    for machine in running:
        machine.qemu.kill()
    for machine in running:
        machine.qemu.wait()
        machine.qemu = None
    return sum(int(machine.disk.communicate()[0] or 0) for machine in running)
