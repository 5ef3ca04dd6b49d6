"""The requests that an on-call engineer might make, and the wait for their outcome."""

import json
import random
import re
from typing import Any

from home import ZONES, Home
from record import CLUSTER, Event

SMALLEST, LARGEST = 6, 10
FIRST_SPEC = {"members": LARGEST, "shards": 32, "drainRate": "4MiB"}


def document(spec: Event, name: str = CLUSTER) -> str:
    return json.dumps(
        {
            "apiVersion": "ebb/v1",
            "kind": "Cluster",
            "metadata": {"name": name},
            "spec": spec,
        }
    )


class Changes:
    def __init__(self, home: Home, rng: random.Random) -> None:
        self.home, self.rng = home, rng
        self.retired: str | None = None
        self.refused_maintenance: str | None = None

    def spec(self) -> Event:
        return dict(self.home.view("get clusters")[0]["spec"])

    def ask(
        self,
        line: str,
        wanted: Event | None = None,
        stdin: str = "",
        expect: tuple[int, ...] = (0,),
    ) -> Event:
        before = self.home.view("get clusters")
        result = self.home.run(line, stdin, expect)
        after, status = self.home.view("get clusters"), self.home.view("status")
        self.home.record.add(
            "request",
            line=line,
            code=result["code"],
            err=result["err"],
            wanted=wanted or {},
            before=before,
            after=after,
            status=status,
        )
        return result

    def apply(
        self, flags: str = "", expect: tuple[int, ...] = (0,), **keys: Any
    ) -> None:
        spec = {k: v for k, v in (self.spec() | keys).items() if v is not None}
        # Going back to a size from before an `ebb scale` is refused unless it is meant.
        if "members" in keys and expect == (0,):
            flags += " --force"
        self.ask(f"apply -f - {flags}", keys, document(spec), expect)

    def scale(self, members: int) -> None:
        counts = dict.fromkeys(ZONES, 1)
        for _ in range(members - len(ZONES)):
            counts[self.rng.choice([z for z in ZONES if counts[z] < 3])] += 1
        zones = ",".join(f"{zone}={count}" for zone, count in counts.items())
        if self.rng.random() < 0.5:
            self.ask(f"scale {CLUSTER} --members {members}", {"members": members})
        else:
            self.ask(
                f"scale {CLUSTER} --members {members} --zones {zones}",
                {"members": members, "zones": counts},
            )

    def resize(self) -> None:
        size = self.spec()["members"]
        self.scale(
            self.rng.choice(
                [n for n in range(SMALLEST, LARGEST + 1) if abs(n - size) >= 2]
            )
        )

    def cancel(self) -> None:
        self.ask(f"cancel {CLUSTER}")

    def configure(self) -> None:
        level, cache = self.rng.choice(["warn", "info"]), self.rng.randint(8, 64)
        self.apply(
            config={"logLevel": level, "cacheSize": f"{cache}MiB"},
            drainRate=self.rng.choice(["4MiB", "8MiB", "auto"]),
        )

    def reseat(self) -> None:
        self.apply(coordinators=8 - self.spec()["coordinators"], coordinatorZones=None)

    def leavers(self) -> list[str]:
        return [
            m["name"]
            for m in self.home.view("status")["members"]
            if m["stage"] == "excluded"
        ]

    def staying_coordinators(self) -> list[Event]:
        status = self.home.view("status")
        return [
            m
            for m in status["members"]
            if m["name"] in status["coordinators"] and not m["stage"]
        ]

    def replace_coordinators(self) -> None:
        names = [member["name"] for member in self.staying_coordinators()]
        if chosen := self.rng.sample(names, min(len(names), self.rng.randint(1, 3))):
            self.ask(f"replace {CLUSTER} {' '.join(chosen)}", expect=(0, 3))

    def retire_host(self) -> None:
        if self.retired:
            self.ask(f"retire {self.retired} --undo")
            self.retired = None
        elif members := self.staying_coordinators():
            self.retired = self.rng.choice(members)["host"]
            self.ask(f"retire {self.retired}")

    def maintain_host(self) -> None:
        host = self.rng.choice(self.home.view("get hosts"))["name"]
        if self.ask(f"maintenance {host} --for 3s", expect=(0, 3))["code"] == 3:
            self.refused_maintenance = host
            self.ask(f"maintenance {host} --for 3s --force")

    def retry_maintenance(self, converged: Event) -> bool:
        """A fault may explain a refusal, but once it is healed, a host that 3 zones can spare must be accepted."""
        host, self.refused_maintenance = self.refused_maintenance, None
        zones = {m["zone"] for m in converged["members"] if m["host"] != host}
        if host is None or len(zones) < 3:
            return False
        self.ask(f"maintenance {host} --for 3s")
        self.ask(f"maintenance {host} --for 0s")
        return True

    def ask_the_impossible(self) -> None:
        line = self.rng.choice(
            [
                f"scale {CLUSTER} --members 6 --zones a=3,b=3",
                f"scale {CLUSTER} --members 6 --zones a=2,b=1,c=1,d=1,nowhere=1",
                "retire c-1 c-2",
            ]
        )
        self.ask(line, expect=(3,))

    def only_tests_the_config(self) -> bool:
        """Three of the audit's kills look like a config's doing, and the test of that lasts five times the runs between them."""
        waits = (self.home.view("status") or {}).get("waitingOn", [])
        test = len(waits) == 1 and re.search(r"(\S+) is to show whether", waits[0])
        return any(
            test
            and pod["name"] == test[1]
            and pod["restarts"] >= 2
            and "signal 9" in str(pod["lastExit"])
            for view in self.home.record.views("get pods")
            for pod in view["out"]
        )

    def wait(self, expect: tuple[int, ...]) -> Event:
        line = f"wait {CLUSTER} --timeout 90s"
        waited = self.home.run(line, expect=expect)
        if waited["code"] != 4 or not self.only_tests_the_config():
            return waited
        waited["expect"] = (4,)
        # A new config ends the test.
        config = self.spec()["config"]
        size = int(config["cacheSize"].removesuffix("MiB")) + 1
        self.apply(config=config | {"cacheSize": f"{size}MiB"})
        return self.home.run(line, expect=expect)

    def settle(self, expect: tuple[int, ...] = (0,)) -> bool:
        """Waits for convergence, and records everything that it should mean."""
        waited = self.wait(expect)
        seen = {
            what.removeprefix("get "): self.home.view(what)
            for what in [
                "status",
                "shards",
                "ledger",
                "endpoint",
                "get clusters",
                "get pods",
                "get hosts",
                "get volumes",
            ]
        }
        running = self.home.running_members()
        alive = [
            p["name"] for p in seen["pods"] or [] if p["pid"] and p["name"] in running
        ]
        self.home.record.add(
            "settled",
            code=waited["code"],
            said=(waited["out"] + waited["err"])[-600:],
            alive=alive,
            start=waited["start"],
            **seen,
        )
        status = seen["status"]
        if status and status["converged"] and self.retry_maintenance(status):
            return self.settle(expect)
        return bool(waited["code"] in expect)
