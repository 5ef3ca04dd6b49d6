"""A story on separate machines, each a set of namespaces with its own address, processes and memory.

Within one machine Ebb uses Unix sockets, so this is the only story in which replication crosses TCP.
"""

import os
import subprocess
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from changes import FIRST_SPEC, document
from home import ZONES, Home
from load import Load
from record import CLUSTER, now
from resp import Router
from short_stories import cast
from stage import busy, until, watched

# It exists only in the story's own network namespace.
NETWORK = "10.213.0"
CONTROL = f"{NETWORK}.1:7400"
BOOT = """
set -e
echo unshared; read plugged
ip link set lo up; ip address add "$ADDRESS/24" dev eth0; ip link set eth0 up
mount --bind "$DISK" "$EBB_HOME"
mount -t tmpfs -o mode=700 memory "/dev/shm/ebb-$(id -u)"
[ -z "$IS_SNAPSHOT" ] || { "$1" chaos snapshot all; "$1" chaos restore all; } >> "$DISK.log"
"$@" >> "$DISK.log" 2>&1 &
sleep infinity
"""
NUMBERS = count(2)


def ip(line: str) -> None:
    if subprocess.call(["ip", *line.split()]):
        raise OSError(f"`ip {line}` failed")


class Machine:
    """Boots at a new address. Every machine has its home at the same path.

    With `is_snapshot`, its copied files are first made to pass for a copy of the disk's blocks.
    """

    def __init__(
        self, home: Home, zone: str, disk: Path, *flags: str, is_snapshot: bool
    ) -> None:
        self.home, self.zone, self.disk = home, zone, disk
        number, inside = next(NUMBERS), home.path / "machine"
        self.cable, self.address = f"cable{number}", f"{NETWORK}.{number}"
        for folder in (disk, inside):
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        unshare = "unshare --net --mount --pid --fork --mount-proc --kill-child"
        agent = f"agent --join https://{CONTROL} --name {zone}-1 --zone {zone} --ports 20000-20999"
        self.power = subprocess.Popen(
            [*unshare.split(), "sh", "-c", BOOT, "boot", str(home.binary)]
            + [*agent.split(), "--token-file", str(home.path / "token"), *flags],
            env=home.environment
            | {"EBB_HOME": str(inside), "DISK": str(disk)}
            | {"ADDRESS": self.address, "IS_SNAPSHOT": "1" if is_snapshot else ""},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.power.stdin and self.power.stdout
        self.power.stdout.readline()
        ip(f"link add {self.cable} type veth peer name eth0 netns {self.power.pid}")
        ip(f"link set {self.cable} master switch up")
        self.power.stdin.write(b"\n")
        self.power.stdin.close()

    def processes(self, word: bytes = b"") -> list[int]:
        def is_here(pid: int) -> bool:
            try:
                line = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
                return word in line and os.path.samefile(
                    f"/proc/{pid}/ns/net", f"/proc/{self.power.pid}/ns/net"
                )
            except OSError:
                return False

        return list(filter(is_here, self.home.processes()))

    def unplug(self, seconds: float) -> None:
        start = now()
        ip(f"link set {self.cable} nomaster")
        time.sleep(seconds)
        ip(f"link set {self.cable} master switch")
        self.home.record.add("machine-lost", start=start)

    def switch_off(self) -> None:
        start = now()
        self.power.kill()
        self.power.wait()
        time.sleep(0.5)
        self.home.record.add("machine-lost", start=start)

    def copy_disk(self) -> Path:
        """As it is at one instant."""
        copy, pids = self.disk.with_name(f"disk-{next(NUMBERS)}"), self.processes()
        self.home.signal(pids, SIGSTOP)
        time.sleep(0.2)
        failed = subprocess.call(["cp", "-a", self.disk, copy])
        self.home.signal(pids, SIGCONT)
        if failed:
            raise OSError(f"{self.disk} wasn't copied")
        return copy


def separate_machines(home: Home, seed: int) -> None:
    """During resizes, machines are unplugged and rebooted. Copies of their disks take over, though three originals live."""
    rng, changes, faults = cast(home, seed)
    ip("link set lo up")
    # Or it takes its lowest port's card, and machines lose it whenever that changes.
    ip("link add switch address 02:00:00:00:00:01 type bridge")
    ip(f"address add {NETWORK}.1/24 dev switch")
    ip("link set switch up")
    home.run(f"up --hosts none --listen {CONTROL} --ports 12000-12999")
    machines = {
        z: Machine(home, z, home.path / f"disks/{z}", is_snapshot=False) for z in ZONES
    }
    booted = list(machines.values())

    def boot(zone: str, disk: Path, *flags: str, is_snapshot: bool = False) -> Machine:
        machines[zone] = Machine(home, zone, disk, *flags, is_snapshot=is_snapshot)
        booted.append(machines[zone])
        return machines[zone]

    def write_everywhere() -> None:
        load.each(load.write_to_each(shards), "machines", 20)

    def compare_gateways() -> None:
        """Each zone has one machine, and each machine leads some shards."""
        live = sorted(machine.address for machine in machines.values())

        def shown() -> list[str]:
            return sorted(address for address, _ in Router(load.url, 5).gateways())

        until(lambda: shown() == live, 10)
        home.record.add("gateways", shown=shown(), live=live)

    def unplug(machine: Machine) -> None:
        machine.unplug(rng.uniform(2, 8))

    def reboot(machine: Machine) -> None:
        machine.switch_off()
        write_everywhere()
        boot(machine.zone, machine.disk)

    def move_the_disk(machine: Machine) -> None:
        machine.switch_off()
        write_everywhere()
        boot(machine.zone, machine.copy_disk(), "--take-over")

    def take_over_from(original: Machine, disk: Path, takes_turns: bool) -> None:
        heir = boot(original.zone, disk, "--take-over", is_snapshot=True)
        until(lambda: heir.processes(b"member"), 30)
        if not heir.processes(b"member"):
            raise ValueError("the copy never ran a member")
        # Each gets its turn as the one that the others can reach.
        for away in [original, heir, original] if takes_turns else []:
            away.unplug(rng.uniform(2, 4))
            faults.linger(2)
        time.sleep(2)
        write_everywhere()
        original.switch_off()

    def copy_one_and_stop_it_late(machine: Machine) -> None:
        copy_one_whose_agent_died(machine, takes_turns=False)

    def copy_one_whose_agent_died(machine: Machine, takes_turns: bool = True) -> None:
        disk = machine.copy_disk()
        write_everywhere()
        home.signal(machine.processes(b"agent"), SIGKILL)
        take_over_from(machine, disk, takes_turns)

    def copy_one_that_is_unplugged(machine: Machine) -> None:
        disk, start = machine.copy_disk(), now()
        ip(f"link set {machine.cable} nomaster")
        write_everywhere()
        take_over_from(machine, disk, takes_turns=True)
        home.record.add("isolated", address=machine.address, start=start)
        home.record.add("machine-lost", start=start)

    harms: list[Callable[[Machine], None]] = [unplug, reboot, move_the_disk]
    harms += [
        copy_one_whose_agent_died,
        copy_one_that_is_unplugged,
        copy_one_and_stop_it_late,
    ]
    try:
        until(lambda: len(home.view("get hosts")) == len(ZONES), 30)
        home.run("apply -f -", document(FIRST_SPEC))
        home.run(f"wait {CLUSTER} --timeout 90s")
        load = Load(home.view("endpoint")["url"], home.record, seed)
        shards = home.view("shards")
        with watched(home, load):
            load.fill(groups=600, size=20_000)
            with busy(load):
                for harm in rng.sample(harms, len(harms)):
                    changes.resize()
                    faults.linger(1)
                    home.record.add("action", name=harm.__name__)
                    harm(machines[rng.choice(ZONES)])
                    changes.settle()
                    compare_gateways()
                    write_everywhere()
    finally:
        for machine in booted:
            machine.power.kill()
