"""The main story: rounds of requests and faults, each ending in a wait for convergence."""

import random
import time
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import TypeVar

import probes
from changes import FIRST_SPEC, LARGEST, SMALLEST, Changes
from faults import Faults
from home import HOSTS, Home
from load import READ_ALL, Load, Step, at_once
from record import CLUSTER, now
from stage import busy, create, until, watched
from stragglers import Stragglers

T = TypeVar("T")
Action = Callable[[], None]


def deck(rng: random.Random, cards: list[T]) -> Iterator[T]:
    """Deals every card once before any comes again."""
    while True:
        yield from rng.sample(cards, len(cards))


class Story:
    def __init__(self, home: Home, load: Load, seed: int) -> None:
        self.home, self.load, self.record = home, load, home.record
        self.rng = rng = random.Random(seed)
        self.changes = c = Changes(home, random.Random(f"{seed}/changes"))
        self.faults = f = Faults(home, random.Random(f"{seed}/faults"))
        first: list[Action] = [
            c.resize,
            c.resize,
            c.resize,
            c.configure,
            c.reseat,
            c.replace_coordinators,
            c.retire_host,
        ]
        self.first = deck(rng, first)
        self.second = deck(
            rng,
            [
                c.cancel,
                c.cancel,
                c.resize,
                c.configure,
                c.reseat,
                c.maintain_host,
                c.ask_the_impossible,
            ],
        )
        harms: list[Action] = [
            f.kill_members,
            f.freeze_members,
            f.kill_zone,
            f.kill_control,
            f.freeze_control,
            f.delete_pods,
            f.kill_everything,
            f.partition,
            f.partition,
            f.slow_down,
            f.drift,
            f.kill_endpoint,
            f.freeze_endpoint,
            f.kill_gateways,
            f.freeze_gateways,
        ]
        self.harms = deck(rng, harms)
        self.disks = deck(rng, [f.old_disk, f.empty_disks, None])
        self.scenes: list[Action] = [
            self.ambush_the_proof,
            self.leave_two_zones,
            self.ask_a_deposed_primary,
            self.wipe_two_zones,
            self.lose_the_control_plane,
            self.pause_a_shrink,
            self.roll_out_a_bad_config,
            self.run_out_of_room,
            self.outstay_the_members,
            self.ask_just_after_a_freeze,
        ]

    def do(self, action: Action) -> None:
        print(f"  {action.__name__}", flush=True)
        self.record.add("action", name=action.__name__)
        action()

    def play(self, seconds: float) -> None:
        """Goes on until the time is up and every scene has been played."""
        start = now()
        for played, set_scene in enumerate(deck(self.rng, self.scenes)):
            if played >= len(self.scenes) and now() > start + seconds:
                return
            for scene in [self.mixed_round, self.mixed_round, set_scene]:
                print(f"at {now() - start:.0f} s", flush=True)
                self.do(scene)
                self.faults.heal()
                if not self.changes.settle():
                    return
                self.write_everywhere("healed")

    def write_everywhere(self, phase: str) -> None:
        self.load.each(
            self.load.write_to_each(self.home.view("shards") or []), phase, 20
        )

    def mixed_round(self) -> None:
        self.faults.take_snapshot()
        self.do(next(self.first))
        # One fault of disks a round, so that the last has been repaired.
        actions = [
            next(self.harms),
            next(self.harms),
            next(self.second),
            next(self.disks),
        ]
        for action in self.rng.sample(actions, len(actions)):
            self.faults.linger(0.7)
            if action:
                self.do(action)
        self.faults.linger(1.5)

    def full_size(self) -> None:
        self.changes.apply(
            members=LARGEST,
            zones=None,
            coordinators=5,
            coordinatorZones=None,
            drainRate="4MiB",
        )
        self.changes.settle()

    def ambush_the_proof(self) -> None:
        """The operator sleeps through the end of a drain, and wakes to find survivors frozen."""
        self.full_size()
        self.changes.scale(SMALLEST + 1)
        until(self.changes.leavers, 5)
        operator, leavers = self.faults.operator(), self.changes.leavers()
        self.home.signal(operator, SIGSTOP)
        until(
            lambda: (
                not any(
                    r["member"] in leavers
                    for s in self.home.view("shards") or []
                    for r in s["replicas"]
                )
            ),
            8,
        )
        self.faults.freeze(
            self.faults.members_in(self.faults.some_zones(self.rng.randint(1, 2)))
        )
        time.sleep(3.5)
        self.home.signal(operator, SIGCONT)
        time.sleep(3)

    def leave_two_zones(self) -> None:
        """Every shard gets a write while three zones are frozen. None may be acknowledged."""
        writes = self.load.write_to_each(self.home.view("shards"))
        clients = [self.load.client(f"two-zones-{g}", 3) for g, _ in writes]
        for client in clients:
            client.router.discover()
        pods, zones = self.home.pods("member"), self.faults.some_zones(3)
        self.faults.freeze([pod for pod in pods if pod["zone"] in zones])
        start = now()
        at_once(clients, writes, "two-zones")
        self.record.add(
            "two-zones", start=start, members={p["name"]: p["zone"] for p in pods}
        )

    def ask_a_deposed_primary(self) -> None:
        """Its successors take a write, and then clients that knew no better read from it."""
        shards = self.home.view("shards")
        old = self.rng.choice(shards)["primary"]
        writes = self.load.write_to_each([s for s in shards if s["primary"] == old])
        clients = [self.load.client(f"stale-{g}", 2) for g, _ in writes]
        for client, (group, _) in zip(clients, writes):
            client.insist(group, [READ_ALL], "deposed", now() + 5)
        self.faults.chaos(f"partition {old}")
        until(
            lambda: all(
                s["primary"] != old for s in self.home.view("shards") or shards
            ),
            10,
        )
        self.load.each(writes, "deposed", 20)
        at_once(clients, [(group, [READ_ALL]) for group, _ in writes], "deposed")

    def wipe_two_zones(self) -> None:
        self.full_size()
        self.changes.scale(SMALLEST)
        self.faults.linger(1)
        self.faults.wipe(2)
        if self.rng.random() < 0.5:
            self.do(self.faults.kill_everything)

    def lose_the_control_plane(self) -> None:
        """Failover must work with no orchestrator, agent or operator."""
        writes = self.load.write_to_each(self.home.view("shards"))
        pids = [
            self.home.orchestrator(),
            *self.faults.agents(),
            *self.faults.operator(),
        ]
        pids.append(self.rng.choice(self.home.pods("member"))["pid"])
        self.home.signal(pids, SIGKILL)
        self.load.each(writes, "headless", 20)

    def pause_a_shrink(self) -> None:
        self.full_size()
        self.changes.scale(SMALLEST)
        self.home.run(f"pause {CLUSTER}")
        start = now()
        self.do(self.faults.delete_pods)
        self.write_everywhere("paused")
        self.faults.linger()
        self.record.add("paused", start=start)
        self.home.run(f"resume {CLUSTER}")

    def roll_out_a_bad_config(self) -> None:
        self.changes.apply(config={"logLevel": "info", "cacheSize": "900TiB"})
        self.faults.linger(0.5)
        self.do(self.faults.delete_pods)
        waited = self.home.run(f"wait {CLUSTER} --timeout 90s", expect=(1,))
        request = self.record.of("request")[-1]
        self.record.add(
            "rollback",
            code=waited["code"],
            before=request["before"],
            after=self.home.view("get clusters"),
        )
        # `wait` reports the rollback until there is a newer request.
        self.changes.configure()

    def run_out_of_room(self) -> None:
        """The volumes are made small and then filled, and pods die while they are full."""
        fullest = max(m["bytes"] for m in self.home.view("status")["members"])
        start, client = now(), self.load.client("ballast", 5)
        size = f"{(fullest * 5 // 4 >> 20) + 2}MiB"
        self.changes.apply(volumeSize=size, headroom="none")
        ballast: list[tuple[str, Step]] = []
        refused = 0
        while refused < 50 and now() < start + 20:
            group = self.load.new_group()
            ballast.append((group, [["DEL", "b"]]))
            ops = client.attempt(
                group, [[["SET", "b", self.rng.randbytes(200_000)]]], "ballast"
            )
            refused += any(op.get("error", "").startswith("OOM") for op in ops)
            time.sleep(0.005)
        client.router.reset()
        for _ in range(4):
            self.do(self.faults.delete_pods)
            self.faults.linger(1.5)
        # Those that were refused stay, for the last read to find them empty.
        taken = {
            o["group"]
            for o in self.record.of("op")
            if o["phase"] == "ballast" and o["outcome"] != "refused"
        }
        self.load.each([job for job in ballast if job[0] in taken], "unballast", 20)
        self.changes.apply(volumeSize=None, headroom=None)
        self.record.add("cramped", start=start)

    def outstay_the_members(self) -> None:
        """Clients cling to their connections through a shrink, and to addresses that pods have left."""
        self.full_size()
        writes = self.load.write_to_each(self.home.view("shards"))
        stragglers = Stragglers(self.load, [group for group, _ in writes])
        stragglers.start()
        self.changes.scale(SMALLEST)
        self.changes.settle()
        stragglers.stop()
        self.load.each(writes, "outstay", 20)
        stragglers.read_everything("the same connection")
        stragglers.hang_up()
        stragglers.read_everything("a new connection")
        stragglers.hang_up()
        self.home.run("delete pods --all --new-addresses")
        self.changes.settle()
        stragglers.read_everything("an old address")
        stragglers.hang_up()

    def ask_just_after_a_freeze(self) -> None:
        """No heartbeat has been missed yet, so only a fresh look can tell."""
        for line in [f"status {CLUSTER}", "status", f"wait {CLUSTER} --timeout 1s"] * 2:
            self.faults.freeze([self.rng.choice(self.home.pods("member"))], 0.005)
            self.home.run(f"{line} -o json", expect=(0, 4))
            self.faults.thaw()
            self.changes.settle()


def tell(home: Home, seed: int, seconds: float) -> None:
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)
    story = Story(home, load, seed)
    with watched(home, load) as watcher:
        load.fill(groups=600, size=20_000)
        probes.protocol(load.url, home.record)
        with busy(load):
            probes.commands(story.changes)
            story.play(seconds)
        watcher.stop()
        probes.delete_and_bring_back(story.changes)
