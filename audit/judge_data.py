"""The promises about what clients get back."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from linear import Undecided, unexplained, writes
from load import NO_EFFECT
from record import Cases, Event, Record, unless


def histories(record: Record) -> dict[str, list[Event]]:
    groups = defaultdict(list)
    for op in record.of("op"):
        groups[op["group"]].append(op)
    return groups


def values_read(history: list[Event]) -> set[str]:
    return {text for op in history for text in strings(op.get("replies"))}


def without_traceless(history: list[Event]) -> list[Event]:
    """Takes it that a write of unknown fate never happened, if it only sets values that nobody read."""
    seen = values_read(history)
    return [
        op
        for op in history
        if op["outcome"] != "unknown"
        or any("SET" not in command[0] for command in op["step"])
        or not seen.isdisjoint(values_written(op))
    ]


def explain(history: list[Event], pipelines: bool) -> str | None:
    try:
        # Each write of unknown fate doubles the search, so try first with few.
        if not unexplained(without_traceless(history)):
            return None
        # An order that keeps the pipelines' is far quicker to find, and will do for both.
        op = unexplained(history)
        if op and not pipelines:
            op = unexplained(history, False)
    except Undecided:
        return f"the search gave up on group {history[0]['group']}"
    return f"no order explains {op}" if op else None


def saved(record: Record) -> Cases:
    for group, history in histories(record).items():
        if any(op["outcome"] == "ok" and writes(op) for op in history):
            kept = [op for op in history if writes(op) or op["phase"] == "final"]
            read = any(op["phase"] == "final" and op["outcome"] == "ok" for op in kept)
            yield explain(kept, False) if read else f"{group} was never read back"


def linearizable(record: Record) -> Cases:
    for history in histories(record).values():
        yield explain(history, False)


def pipeline_order(record: Record) -> Cases:
    for history in histories(record).values():
        if len({op["opened"] for op in history}) < len(history):
            yield explain(history, True)


def strings(value: Any) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, list):
        for item in value:
            yield from strings(item)


def values_written(op: Event) -> list[str]:
    commands = [c for c in op["step"] if "SET" in c[0]]
    return [v for c in commands for v in (c[2:3] if c[0] == "SET" else c[2::2])]


def refusals_have_no_effect(record: Record, code: str = "") -> Cases:
    """By value. A refused delete or increment that took effect breaks `linearizable`."""
    for history in histories(record).values():
        seen = values_read(history) - {
            v
            for op in history
            if op["outcome"] != "refused"
            for v in values_written(op)
        }
        for op in history:
            refused = op["outcome"] == "refused" and op["error"].startswith(code)
            if refused and (values := values_written(op)):
                yield unless(
                    seen.isdisjoint(values), f"a client read the value of {op}"
                )


def three_zones(record: Record) -> Cases:
    for window in record.of("two-zones"):
        frozen = {
            f["member"]
            for f in record.of("frozen")
            if f["start"] <= window["start"] and window["end"] <= f["end"]
        }
        if len({z for m, z in window["members"].items() if m not in frozen}) >= 3:
            continue
        for op in record.of("op"):
            if (
                window["start"] < op["start"]
                and op["end"] < window["end"]
                and all(c[0] == "SET" and len(c) == 3 for c in op["step"])
            ):
                yield unless(op["outcome"] != "ok", f"two zones acknowledged {op}")


def lost_shards_wait(record: Record) -> Cases:
    for wiped in record.of("wiped"):
        yield unless(
            not wiped["served"],
            f"with the disks of {wiped['names']} lost, it served {wiped['served']}",
        )


def documented_errors(record: Record) -> Cases:
    allowed = NO_EFFECT | {"UNCERTAIN", "CLOSED"}
    for op in record.of("op"):
        if "error" in op:
            yield unless(op["error"].split(" ")[0] in allowed, str(op))


def serves(record: Record) -> Cases:
    for sweep in record.of("sweep"):
        yield unless(
            not sweep["unanswered"],
            f"{len(sweep['unanswered'])} of {sweep['asked']} got no answer in phase {sweep['phase']} at {sweep['end']}",
        )


def limits(record: Record) -> Cases:
    for probe in record.of("probe"):
        yield unless(probe["got"] == probe["wanted"], str(probe))
