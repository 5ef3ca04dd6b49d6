"""The record of a run: one JSON object for each thing that was sent, seen or done."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FORMAT = 5
CLUSTER = "audit"
Event = dict[str, Any]

_WALL_OFFSET = time.time() - time.monotonic()


def now() -> float:
    """Never goes back, and is comparable with the ledger's times."""
    return time.monotonic() + _WALL_OFFSET


@dataclass
class Record:
    events: list[Event] = field(default_factory=list)

    def add(self, kind: str, **fields: Any) -> Event:
        event = {"kind": kind, "end": now(), **fields}
        self.events.append(event)
        return event

    def of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def views(self, what: str) -> list[Event]:
        """The successful runs of one reading command, such as `get pods`, in the order that they ended."""
        return [e for e in self.of("view") if e["what"] == what and e["code"] == 0]

    def save(self, path: Path) -> None:
        with path.open("w") as file:
            for event in [{"format": FORMAT}, *self.events]:
                file.write(json.dumps(event) + "\n")

    @staticmethod
    def load(path: Path) -> "Record":
        with path.open() as file:
            header, *events = map(json.loads, file)
        if header != {"format": FORMAT}:
            raise ValueError(f"{path} is not a record of format {FORMAT}")
        return Record(events)


def is_writable(status: Event) -> bool:
    counts = status["shards"] if status.get("databaseUp") else None
    return bool(counts and 0 < counts["total"] == counts["writable"])


# A check yields one of these for each case that it judged: None if the promise held, else the evidence.
Cases = Iterator[str | None]


def unless(held: object, evidence: str) -> str | None:
    return None if held else evidence
