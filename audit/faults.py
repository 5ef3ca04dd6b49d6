"""Faults within the model that Ebb documents. `heal` ends whichever are still in force."""

import random
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from home import ZONES, Home, is_stopped
from record import CLUSTER, Event, is_writable, now

SLOWDOWNS = ["--disk 400ms", "--link 150ms", "--loss 30"]
REBOOT = "drop-marks " + " ".join(ZONES)
# How long a person lets the cluster try by itself.
UNAIDED_SECONDS = 20.0


class Faults:
    def __init__(self, home: Home, rng: random.Random) -> None:
        self.home, self.rng = home, rng
        self.signalled: list[int] = []
        # Those of them that were seen to have stopped, and since when.
        self.frozen: list[tuple[Event, float]] = []
        self.snapshot: str | None = None
        # When it was taken.
        self.snapshot_at = 0.0
        # Of a reboot that nobody has attended to yet.
        self.reboot: Event | None = None

    def linger(self, longest: float = 3.0) -> None:
        time.sleep(self.rng.uniform(0.1, longest))

    def members_in(self, zones: list[str]) -> list[Event]:
        return [pod for pod in self.home.pods("member") if pod["zone"] in zones]

    def some_zones(self, count: int) -> list[str]:
        return self.rng.sample(ZONES, count)

    def victims(self) -> list[Event]:
        """A member, a coordinator, one zone or two."""
        pods, kind = self.home.pods("member"), self.rng.randrange(4)
        if kind >= 2:
            return self.members_in(self.some_zones(kind - 1))
        voters = (self.home.view("status") or {}).get("coordinators", [])
        pods = [pod for pod in pods if kind == 0 or pod["name"] in voters]
        return self.rng.sample(pods, min(1, len(pods)))

    def freeze(self, pods: list[Event], takes: float = 0.1) -> None:
        pids = [pod["pid"] for pod in pods]
        self.home.signal(pids, SIGSTOP)
        self.signalled += pids
        time.sleep(takes)
        self.frozen += [(pod, now()) for pod in pods if is_stopped(pod["pid"])]

    def thaw(self) -> None:
        for pod, since in self.frozen:
            if is_stopped(pod["pid"]):
                self.home.record.add("frozen", member=pod["name"], start=since)
        self.home.signal(self.signalled, SIGCONT)
        self.signalled, self.frozen = [], []

    def heal(self, is_hasty: bool = False) -> None:
        self.thaw()
        self.home.run("chaos heal")
        self.home.run("up")
        self.attend_to_a_reboot(is_hasty)

    def attend_to_a_reboot(self, is_hasty: bool = False) -> None:
        """A hasty person runs `ebb recover` as soon as `status` names it."""
        reboot, self.reboot = self.reboot, None
        if not reboot:
            return
        status, blockers = self.await_a_verdict(0 if is_hasty else UNAIDED_SECONDS)
        shards = self.home.view("shards")
        if not is_hasty:
            self.home.record.add(
                "rebooted", status=status, blockers=blockers, shards=shards, **reboot
            )
        if blockers:
            self.recover()

    def await_a_verdict(self, seconds: float) -> tuple[Event, list[Event]]:
        """Until every shard is writable, or `status` has named `ebb recover` for this long. Also returns the blockers that do."""
        deadline, asked_since = now() + 60, now()
        while True:
            status = self.home.view("status") or {}
            blockers = [
                b for b in status.get("blockers", []) if "ebb recover" in str(b)
            ]
            if is_writable(status) or now() > deadline:
                return status, []
            if not blockers:
                asked_since = now()
            elif now() > asked_since + seconds:
                return status, blockers
            time.sleep(0.2)

    def recover(self) -> None:
        line = f"recover {CLUSTER} --accept-data-loss {CLUSTER}"
        refusal = self.home.execute(["recover", CLUSTER, "--dry-run"])["err"]
        if "--give-up unknown`" in refusal:
            line += " --give-up unknown --switched-off"
        self.home.run(line)

    def agents(self) -> list[int]:
        return [
            host["pid"] for host in self.home.view("get hosts") or [] if host["pid"]
        ]

    def operator(self) -> list[int]:
        return [pod["pid"] for pod in self.home.pods("operator")]

    def kill_members(self) -> None:
        for _ in range(self.rng.randint(1, 3)):
            self.home.signal([pod["pid"] for pod in self.victims()], SIGKILL)
            self.linger(0.6)

    def freeze_members(self) -> None:
        self.freeze(self.victims())
        self.linger(4)
        if self.rng.random() < 0.5:
            self.thaw()

    def kill_zone(self) -> None:
        zone = self.rng.choice(ZONES)
        hosts = [
            h
            for h in self.home.view("get hosts") or []
            if h["zone"] == zone and h["pid"]
        ]
        self.home.signal([p["pid"] for p in hosts + self.members_in([zone])], SIGKILL)

    def kill_control(self) -> None:
        pids = self.rng.choice(
            [self.operator(), self.agents(), [self.home.orchestrator()]]
        )
        self.home.signal(pids, SIGKILL)
        self.linger()
        self.home.run("up")

    def freeze_control(self) -> None:
        pids = self.rng.choice(
            [self.operator(), self.agents(), [self.home.orchestrator()]]
        )
        self.home.signal(pids, SIGSTOP)
        self.linger(6)
        self.home.signal(pids, SIGCONT)

    def delete_pods(self) -> None:
        for _ in range(self.rng.randint(1, 2)):
            self.home.run(
                "delete pods --all" + self.rng.choice(["", " --new-addresses"])
            )
            self.linger(0.5)

    def kill_everything(self) -> None:
        start = now()
        self.home.signal(self.home.processes(), SIGKILL)
        self.home.record.add("everything-killed", start=start)
        self.linger(1)
        self.home.run("up")

    def kill_endpoint(self) -> None:
        self.chaos("kill endpoint")

    def some_gateways(self) -> str:
        hosts = sorted({pod["host"] for pod in self.home.pods("member")}) or ["a-1"]
        chosen = self.rng.sample(hosts, self.rng.randint(1, min(3, len(hosts))))
        return " ".join(f"{host}/gateway" for host in chosen)

    def kill_gateways(self) -> None:
        """With writes under way that they may have sent more than once."""
        self.kill_members()
        self.chaos(f"kill {self.some_gateways()}")

    def freeze_gateways(self) -> None:
        """They wake with an old map, and with writes whose members have died since."""
        names = self.some_gateways()
        self.chaos(f"freeze {names}")
        self.rng.choice([self.kill_members, self.delete_pods])()
        self.linger(5)
        self.chaos(f"thaw {names}")

    def freeze_endpoint(self) -> None:
        """It wakes with writes under way whose members have died since."""
        self.chaos("freeze endpoint")
        self.kill_members()
        self.linger(4)
        self.chaos("thaw endpoint")

    def chaos(self, line: str) -> None:
        # A target may have left the cluster since it was chosen.
        self.home.run(f"chaos {line}", expect=(0, 1, 2, 3))

    def partition(self) -> None:
        names = " ".join(pod["name"] for pod in self.victims())
        one, other = self.some_zones(2)
        self.chaos(
            "partition "
            + self.rng.choice(
                [
                    names,
                    names,
                    f"{names} --one-way",
                    f"{one} --from {other}",
                    "operator",
                ]
            )
        )
        self.linger(4)

    def slow_down(self) -> None:
        names = " ".join(pod["name"] for pod in self.victims())
        self.chaos(f"slow {names} {self.rng.choice(SLOWDOWNS)}")
        self.linger(6)

    def drift(self) -> None:
        for pod in self.victims()[:1]:
            self.chaos(f"drift {pod['name']}")

    def take_snapshot(self, of: str | None = None) -> None:
        names = [of] if of else [pod["name"] for pod in self.home.pods("member")]
        if self.snapshot not in names:
            # The judge needs to know what the disk has seen.
            self.home.view("status")
            self.home.view("shards")
            self.snapshot, self.snapshot_at = self.rng.choice(names), now()
            self.chaos(f"snapshot {self.snapshot}")

    def old_disk(self, with_reboot: bool = False) -> None:
        """One old disk that no mark gives away, and half the time a reboot of every host."""
        for verb in ["down", "restore", "drop-marks"]:
            self.chaos(f"{verb} {self.snapshot}")
        if with_reboot or self.rng.random() < 0.5:
            self.chaos(REBOOT)
            self.reboot = {"member": self.snapshot, "snapshot_at": self.snapshot_at}
        self.chaos(f"revive {self.snapshot}")
        self.snapshot = None

    def wipe(self, zones: int) -> None:
        names = " ".join(self.some_zones(zones))
        for verb in ["down", "wipe", "revive"]:
            self.chaos(f"{verb} {names}")

    def empty_disks(self) -> None:
        self.wipe(1)
