"""Searches for an order of one group's operations that explains every reply."""

from collections import defaultdict
from functools import reduce
from operator import or_
from typing import Any

from record import Event

State = tuple[str | None, ...]
KEYS = {"a": 0, "b": 1, "n": 2}
READS = {"GET", "MGET", "EXISTS"}
BUDGET = 2_000_000


class Undecided(Exception):
    """The search ran out of steps, which is no pass."""


def writes(op: Event) -> bool:
    return any(command[0] not in READS for command in op["step"])


def conditional_set(values: list[Any], key: int, value: str, options: list[str]) -> Any:
    old = values[key]
    allowed = not (
        ("NX" in options and old is not None)
        or ("XX" in options and old is None)
        or ("IFEQ" in options and old != options[1])
    )
    if allowed:
        values[key] = value
    if "GET" in options:
        return old
    return "OK" if allowed else None


def execute(values: list[Any], name: str, words: list[str]) -> Any:
    """What a single Redis server would do."""
    key = KEYS[words[0]]
    if name == "SET":
        return conditional_set(values, key, words[1], words[2:])
    if name in ("INCR", "INCRBY"):
        values[key] = str(int(values[key] or 0) + int(words[1] if words[1:] else 1))
        return int(values[key])
    if name in ("MSET", "MSETNX"):
        if name == "MSETNX" and any(values[KEYS[k]] is not None for k in words[::2]):
            return 0
        for word, value in zip(words[::2], words[1::2]):
            values[KEYS[word]] = value
        return "OK" if name == "MSET" else 1
    found = [values[KEYS[word]] for word in words]
    if name in ("DEL", "GETDEL"):
        for word in words:
            values[KEYS[word]] = None
    if name in ("DEL", "EXISTS"):
        return sum(value is not None for value in found)
    return found if name == "MGET" else found[0]


def perform(state: State, op: Event) -> tuple[State, list[Any]]:
    values = list(state)
    replies = [execute(values, name, words) for name, *words in op["step"]]
    return tuple(values), replies


def earlier_in_pipeline(ops: list[Event]) -> list[int]:
    """For each operation, a mask of those that were sent before it in the same pipeline."""
    sent: dict[str, int] = defaultdict(int)
    masks = []
    for index, op in enumerate(ops):
        masks.append(sent[op["pipeline"]])
        sent[op["pipeline"]] |= 1 << index
    return masks


def earlier_in_doubt(ops: list[Event]) -> list[int]:
    """For each sure write, a mask of the earlier writes to its key, on its connection, that got `UNCERTAIN`."""
    doubtful: dict[tuple[float, str], int] = defaultdict(int)
    masks = []
    for index, op in enumerate(ops):
        keys = [
            (op["opened"], command[1])
            for command in op["step"]
            if command[0] in ("INCR", "INCRBY", "MSET")
            or (command[0] == "SET" and command[3:] in ([], ["GET"]))
        ]
        masks.append(reduce(or_, (doubtful[key] for key in keys), 0))
        for key in keys if op.get("error", "").startswith("UNCERTAIN") else []:
            doubtful[key] |= 1 << index
    return masks


def unexplained(history: list[Event], pipelines: bool = True) -> Event | None:
    """Returns the reply that no order gets past, or None if the history is linearizable.

    An answered operation takes effect between its send and its reply. One of unknown fate does so at any
    time after its send, or never. A refused one never does.
    """
    ops = sorted(
        (
            op
            for op in history
            if op["outcome"] == "ok" or (op["outcome"] == "unknown" and writes(op))
        ),
        key=lambda op: op["start"],
    )
    before = [0] * len(ops)
    if pipelines:
        before = list(map(or_, earlier_in_pipeline(ops), earlier_in_doubt(ops)))
    answered = sum(1 << i for i, op in enumerate(ops) if op["outcome"] == "ok")
    unknown = [i for i, op in enumerate(ops) if op["outcome"] != "ok"]
    is_read = [not writes(op) for op in ops]
    stack: list[tuple[int, State]] = [(0, (None, None, None))]
    spent: dict[tuple[int, State], list[int]] = defaultdict(list)
    furthest = ops[0] if ops else {}
    for _ in range(BUDGET):
        if not stack:
            return furthest
        done, state = stack.pop()
        if not answered & ~done:
            return None
        # Having reached the same point with fewer unknown writes used up is at least as good.
        visits = spent[done & answered, state]
        if any(not visit & ~done for visit in visits):
            continue
        visits.append(done)
        ready = next_answered(ops, answered & ~done)
        due = min((ops[i] for i in ready), key=lambda op: op["end"])
        furthest = due if due["end"] > furthest["end"] or not done else furthest
        maybe = [
            i for i in unknown if not done >> i & 1 and ops[i]["start"] <= due["end"]
        ]
        # A read that fits now can only gain from being placed now.
        fitting = [
            i
            for i in ready
            if is_read[i]
            and not before[i] & ~done
            and perform(state, ops[i])[1] == ops[i]["replies"]
        ]
        for i in fitting[:1] or maybe + ready[::-1]:
            if before[i] & answered & ~done:
                continue
            after, replies = perform(state, ops[i])
            if ops[i]["replies"] == replies if answered >> i & 1 else after != state:
                stack.append((done | 1 << i | before[i], after))
    raise Undecided


def next_answered(ops: list[Event], waiting: int) -> list[int]:
    """Those that were sent before any of the waiting ones had its reply."""
    ready, deadline = [], float("inf")
    while waiting:
        index = (waiting & -waiting).bit_length() - 1
        if ops[index]["start"] > deadline:
            break
        ready.append(index)
        deadline = min(deadline, ops[index]["end"])
        waiting &= waiting - 1
    return ready
