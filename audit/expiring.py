"""Clients whose keys expire, and clients that watch keys."""

import itertools
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from record import Record, now
from resp import Error, Router, slot_of
from workers import Workers

LIVES = [0.02, 0.2, 1, 3, 8, 20]
# What another connection does between a WATCH and its EXEC.
MEDDLING = ["neighbour", "neighbour", "reversal", "expiry"]


def call(router: Router, key: str, *commands: str) -> Any:
    """Sends one pipeline, with the key in place of each `K`, and returns its last reply."""
    connection = router.connection(slot_of(key))[1]
    connection.send([c.replace("K ", f"{key} ").encode().split() for c in commands])
    replies = [connection.read() for _ in commands]
    if any(isinstance(reply, Error) for reply in replies):
        raise ConnectionError(f"{replies}")
    return replies[-1]


class Expiring(Workers):
    def __init__(self, url: str, record: Record, seed: int) -> None:
        self.url, self.record, self.seed = url, record, seed
        self.names = (f"brief:{now():.3f}:{n}" for n in itertools.count())
        self.leases: list[str] = []
        jobs = [self.lease, self.look, self.look, self.race, self.race, self.meddle]
        super().__init__(self.work, enumerate(jobs))

    def work(self, number: int, job: Any) -> None:
        rng = random.Random(f"{self.seed}/expiring/{number}")
        routers = [Router(self.url, 15.0), Router(self.url, 15.0)]
        while not self.stopping.wait(rng.uniform(0, 0.04)):
            try:
                job(rng, *routers)
            except OSError:
                for router in routers:
                    router.reset()
        for router in routers:
            router.reset()

    def lease(self, rng: random.Random, router: Router, _: Router) -> None:
        key, life, start = next(self.names), rng.choice(LIVES), now()
        call(router, key, f"SET K held PX {life * 1000:.0f}")
        self.record.add("lease", key=key, life=life, start=start)
        self.leases.append(key)
        time.sleep(0.1)

    def look(self, rng: random.Random, router: Router, _: Router) -> None:
        if self.leases:
            key, start = rng.choice(self.leases[-rng.choice([3, 30, 300]) :]), now()
            held = call(router, key, "EXISTS K ") == 1
            self.record.add("look", key=key, held=held, start=start)

    @contextmanager
    def watching(self, key: str) -> Iterator[None]:
        start = now()
        try:
            yield
        except OSError:
            self.record.add("watch-lost", slot=slot_of(key), start=start)
            raise

    def race(self, rng: random.Random, router: Router, _: Router) -> None:
        key = f"brief:counter:{rng.randrange(2)}"
        with self.watching(key):
            found = int(call(router, key, "WATCH K ", "GET K ") or 0)
            time.sleep(rng.uniform(0, 0.02))
            if call(router, key, "MULTI", f"SET K {found + 1}", "EXEC"):
                self.record.add("raised", key=key, found=found)

    def meddle(self, rng: random.Random, watcher: Router, other: Router) -> None:
        key, how = f"brief:watched:{rng.randrange(50)}", rng.choice(MEDDLING)
        life = "PX 100" if how == "expiry" else ""
        with self.watching(key):
            if call(watcher, key, f"SET K 1 {life}", "WATCH K ", "EXISTS K ") != 1:
                return
            if how == "reversal":
                call(other, key, "INCR K ", "DECR K ")
            elif how == "neighbour":
                call(other, key, f"INCR brief:{{{key}}}")
            else:
                while call(other, key, "EXISTS K "):
                    if self.stopping.wait(0.03):
                        return
            time.sleep(rng.choice([0, 0, 0, 0, 0.05, 1]))
            passed = call(watcher, key, "MULTI", "SET K 2", "EXEC") is not None
        self.record.add("watched", key=key, how=how, passed=passed)
