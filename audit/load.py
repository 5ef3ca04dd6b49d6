"""Clients that contend for a few groups of keys, and record each attempt.

A group is the keys `a`, `b` and `n` under one hash tag. Every value written is unique.
"""

import hashlib
import itertools
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from record import Event, Record, now
from resp import Command, Error, Proxied, Router, slot_of
from workers import Workers

NO_EFFECT = {"MOVED", "TRYAGAIN", "CLUSTERDOWN", "OOM"}
READ_ALL = ["MGET", "a", "b", "n"]
LONGEST_RECORDED = 48
HOT_GROUPS = 10
# Groups are short-lived, which keeps the search for an order small.
OPERATIONS_A_GROUP = 250
UNKNOWNS_A_GROUP = 3
# Clients by number. Those before the readers write too, and follow the map.
READERS, PROXIED, COUNTERS = range(11, 16), range(16, 19), range(19, 25)

# The commands of one atomic step: one command, or a transaction. Keys have no tag yet.
Step = list[list[Any]]


def recorded(value: Any) -> Any:
    """What the record keeps of an argument or a reply. A long value becomes its digest."""
    if isinstance(value, list):
        return [recorded(item) for item in value]
    if isinstance(value, Error):
        return {"error": value.text}
    if not isinstance(value, bytes):
        return value
    if len(value) <= LONGEST_RECORDED:
        return value.decode("latin-1")
    return f"#{len(value)}:{hashlib.sha256(value).hexdigest()[:24]}"


def on_the_wire(group: str, step: Step) -> list[Command]:
    def word(item: str | bytes) -> bytes:
        if isinstance(item, bytes):
            return item
        return (f"{{{group}}}{item}" if item in READ_ALL[1:] else item).encode()

    commands = [[word(item) for item in command] for command in step]
    return commands if len(step) == 1 else [[b"MULTI"], *commands, [b"EXEC"]]


class Client:
    def __init__(self, name: str, router: Router, record: Record) -> None:
        self.name, self.router, self.record = name, router, record
        self.sent = itertools.count()

    def attempt(self, group: str, steps: list[Step], phase: str) -> list[Event]:
        """Sends the steps as one pipeline. Returns nothing if it couldn't connect."""
        try:
            address, connection = self.router.connection(slot_of(group))
        except OSError:
            self.router.reset()
            time.sleep(0.05)
            return []
        wire = [on_the_wire(group, step) for step in steps]
        pipeline, start = f"{self.name}/{next(self.sent)}", now()
        results: list[Event] = []
        try:
            connection.send([command for commands in wire for command in commands])
            for commands in wire:
                results.append(self.outcome([connection.read() for _ in commands]))
        except OSError as error:
            lost = {"outcome": "unknown", "error": f"CLOSED {error}", "end": now()}
            results += [lost] * (len(steps) - len(results))
            self.router.reset()
        shared = {"group": group, "pipeline": pipeline, "start": start, "phase": phase}
        shared |= {
            "opened": connection.opened,
            "address": address[0],
            "library": self.router.library.decode(),
            "proxied": isinstance(self.router, Proxied),
        }
        return [
            self.record.add("op", step=recorded(step), port=address[1], **shared, **r)
            for step, r in zip(steps, results)
        ]

    def outcome(self, replies: list[Any]) -> Event:
        end = now()
        if not isinstance(replies[-1], Error):
            reply = replies if len(replies) == 1 else replies[-1]
            return {"outcome": "ok", "replies": recorded(reply), "end": end}
        error = next(reply for reply in replies if isinstance(reply, Error))
        if error.code == "MOVED":
            self.router.follow(error)
        refused = error.code in NO_EFFECT or error.text.startswith("UNCERTAIN not run")
        outcome = "refused" if refused else "unknown"
        return {"outcome": outcome, "error": error.text, "end": end}

    def insist(self, group: str, step: Step, phase: str, deadline: float) -> bool:
        while now() < deadline:
            if any(op["outcome"] == "ok" for op in self.attempt(group, [step], phase)):
                return True
            time.sleep(0.02)
        return False


def at_once(clients: list[Client], work: list[tuple[str, Step]], phase: str) -> None:
    """Each client makes one attempt at its own step, and hangs up."""

    def once(client: Client, job: tuple[str, Step]) -> None:
        client.attempt(job[0], [job[1]], phase)
        client.router.reset()

    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(once, clients, work))


class Load(Workers):
    def __init__(self, url: str, record: Record, seed: int) -> None:
        self.url, self.record, self.seed = url, record, seed
        self.groups: list[str] = []
        self.share_of_large_values = 0.001
        self.serial = itertools.count()
        self.hot = [self.new_group() for _ in range(HOT_GROUPS)]
        self.wear: Counter[str] = Counter()
        self.last_seen: dict[str, bytes] = {}
        super().__init__(self.work, [(n,) for n in range(COUNTERS.stop)])

    def new_group(self, slots: range = range(16384)) -> str:
        names = (f"g{next(self.serial)}" for _ in itertools.count())
        group = next(name for name in names if slot_of(name) in slots)
        self.groups.append(group)
        return group

    def value(self, rng: random.Random) -> bytes:
        if rng.random() < self.share_of_large_values:
            return rng.randbytes(rng.choice([70_000] * 30 + [1 << 20] * 9 + [8 << 20]))
        return b"v%d" % next(self.serial)

    def read(self, rng: random.Random) -> list[Any]:
        key = rng.choice("abn")
        return rng.choice([["GET", key], ["GET", key], READ_ALL, ["EXISTS", "a", "b"]])

    def command(self, rng: random.Random, group: str) -> list[Any]:
        key, value = rng.choice("aab"), self.value(rng)
        seen = self.last_seen.get(group, b"none")
        choices: list[list[Any]] = [
            *(self.read(rng) for _ in range(5)),
            ["SET", key, value],
            ["SET", key, value],
            ["SET", key, value, "GET"],
            ["SET", key, value, rng.choice(["NX", "XX"])],
            ["SET", "a", value, "IFEQ", seen],
            ["SET", "a", value, "IFEQ", seen, "GET"],
            rng.choice([["DEL", key], ["DEL", "a", "b"], ["GETDEL", key]]),
            ["INCR", "n"],
            ["INCRBY", "n", str(rng.randrange(2, 10**9))],
            [rng.choice(["MSET", "MSET", "MSETNX"]), "a", value, "b", self.value(rng)],
        ]
        return rng.choice(choices)

    def step(self, rng: random.Random, group: str) -> Step:
        size = rng.randint(2, 4) if rng.random() < 0.12 else 1
        return [self.command(rng, group) for _ in range(size)]

    def pipeline(self, rng: random.Random, group: str) -> list[Step]:
        """Every step touches `a`, because only each key's order is promised."""
        if rng.random() > 0.15:
            return [self.step(rng, group)]
        return [
            rng.choice(
                [
                    [["GET", "a"]],
                    [["SET", "a", self.value(rng), "GET"]],
                    [["SET", "a", self.value(rng)]],
                    [["INCR", "n"], ["SET", "a", self.value(rng)]],
                ]
            )
            for _ in range(rng.randint(2, 5))
        ]

    def client(self, name: str, timeout: float) -> Client:
        return Client(name, Router(self.url, timeout), self.record)

    def router(self, number: int, rng: random.Random) -> Router:
        if number < PROXIED.start:
            # Patient clients hear how an epoch change ended; hasty ones move on to the new primary.
            library = b"redis-py" if number % 8 == 0 else b""
            return Router(self.url, 15.0 if number % 4 == 0 else 1.0, library)
        if number < COUNTERS.start + 3:
            return Proxied(self.url)
        if number == COUNTERS.start + 3:
            return Proxied(self.url, rng.choice(self.first_map))
        return Router(self.url, 15.0, b"redis-py" if number % 2 else b"")

    def start(self) -> None:
        self.first_map = Router(self.url, 15.0).addresses()
        super().start()

    def work(self, number: int) -> None:
        rng = random.Random(f"{self.seed}/client/{number}")
        router = self.router(number, rng)
        client = Client(f"c{number}", router, self.record)
        if number in COUNTERS:
            self.count(client, rng)
        else:
            self.contend(client, rng, number in READERS)
        router.reset()

    def count(self, client: Client, rng: random.Random) -> None:
        """Increments counters of its own, with nearly always a write under way for a fault to hit."""
        while not self.stopping.is_set():
            group = self.new_group()
            for _ in range(OPERATIONS_A_GROUP // 5):
                ops = client.attempt(
                    group, [[["INCR", "n"]]] * rng.randint(1, 4), "count"
                )
                if self.stopping.wait(0.002) or not ops:
                    break

    def contend(self, client: Client, rng: random.Random, only_reads: bool) -> None:
        while not self.stopping.wait(rng.uniform(0, 0.02)):
            place = rng.randrange(HOT_GROUPS)
            group = self.hot[place]
            if rng.random() < 0.1:
                client.attempt(rng.choice(self.groups), [[READ_ALL]], "load")
            elif only_reads:
                # A client that only reads stays with a deposed primary for as long as it answers.
                client.attempt(group, [[self.read(rng)]], "load")
            else:
                self.note(
                    place, client.attempt(group, self.pipeline(rng, group), "load")
                )

    def note(self, place: int, ops: list[Event]) -> None:
        for op in ops:
            group, (name, key, *rest) = op["group"], op["step"][-1]
            unknown = op["outcome"] == "unknown"
            self.wear[group] += OPERATIONS_A_GROUP // UNKNOWNS_A_GROUP if unknown else 1
            if (name, key) == ("SET", "a") and not rest[0].startswith("#"):
                self.last_seen[group] = rest[0].encode()
            if self.wear[group] > OPERATIONS_A_GROUP and self.hot[place] == group:
                self.hot[place] = self.new_group()

    def each(self, work: list[tuple[str, Step]], phase: str, seconds: float) -> None:
        """Repeats each step until it is answered, and records those that never were."""
        deadline = now() + seconds

        def share(first: int) -> list[str]:
            client = self.client(f"{phase}{next(self.serial)}", 5.0)
            missed = [
                g
                for g, step in work[first::8]
                if not client.insist(g, step, phase, deadline)
            ]
            client.router.reset()
            return missed

        with ThreadPoolExecutor(8) as pool:
            missed = [g for part in pool.map(share, range(8)) for g in part]
        self.record.add("sweep", phase=phase, asked=len(work), unanswered=missed)

    def fill(self, groups: int, size: int) -> None:
        """Cold data, so that a drain lasts long enough to be disturbed."""
        rng = random.Random(self.seed)
        self.each(
            [
                (self.new_group(), [["SET", "a", rng.randbytes(size)]])
                for _ in range(groups)
            ],
            "fill",
            60,
        )

    def write_to_each(self, shards: list[Event]) -> list[tuple[str, Step]]:
        groups = [
            self.new_group(range(s["slots"][0], s["slots"][1] + 1)) for s in shards
        ]
        return [(g, [["SET", "a", b"v%d" % next(self.serial)]]) for g in groups]

    def read_back(self) -> None:
        self.each([(group, [READ_ALL]) for group in self.groups], "final", 60)
