"""The promises about the ledger and volumes."""

import re
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from itertools import pairwise

from record import Cases, Event, Record, unless

TICKET_SECONDS = 3.0
# The ledger's clock and the record's are read at slightly different moments.
SLACK = 0.05
# Samples further apart than this may have missed the state that a proof saw.
BLIND_SECONDS = 1.0
LETTERS = {
    "marked": "m",
    "excluded": "e",
    "drained": "d",
    "verified": "v",
    "destroyed": "x",
    "cancelled": "c",
}


def time_of(entry: Event) -> float:
    return datetime.fromisoformat(entry["at"]).timestamp()


def final_ledger(record: Record) -> list[Event]:
    views = record.views("ledger")
    return views[-1]["out"] if views else []


def destructions(record: Record) -> dict[str, float]:
    return {
        e["member"]: time_of(e)
        for e in final_ledger(record)
        if e["stage"] == "destroyed"
    }


def is_destroyed(record: Record, member: str, at: float) -> bool:
    entries = [e for e in final_ledger(record) if e["member"] == member]
    return [e["stage"] for e in entries if time_of(e) <= at][-1:] == ["destroyed"]


def leaving_throughout(record: Record, start: float, end: float) -> set[str]:
    ledger = final_ledger(record)
    stages = {e["member"]: e["stage"] for e in ledger if time_of(e) <= start}
    back = {
        e["member"]
        for e in ledger
        if e["stage"] == "cancelled" and start < time_of(e) <= end + TICKET_SECONDS
    }
    return {
        m for m, stage in stages.items() if stage not in ("marked", "cancelled")
    } - back


def whole(shard: Event, without: set[str]) -> bool:
    return (
        len(
            {
                r["zone"]
                for r in shard["replicas"]
                if r["full"] and r["member"] not in without
            }
        )
        >= 3
    )


def lineage(one: Event, later: Event) -> Iterator[tuple[Event, Event]]:
    """Each shard of the later map, after the shard of the earlier one that had its first slot."""
    olds = sorted(one["out"], key=lambda shard: shard["slots"])
    firsts = [shard["slots"][0] for shard in olds]
    for new in later["out"] if olds else []:
        yield olds[bisect(firsts, new["slots"][0]) - 1], new


def slots_of(shards: Iterable[Event]) -> set[int]:
    ranges = {tuple(shard["slots"]) for shard in shards}
    return {slot for first, last in ranges for slot in range(first, last + 1)}


def states(maps: list[Event]) -> Iterator[Event]:
    """Each shard as sampled. For an epoch that came and went between two samples, the replicas of both stand."""
    for view in maps:
        yield from view["out"]
    for one, later in pairwise(maps):
        for old, new in lineage(one, later):
            if new["epoch"] > old["epoch"] + 1:
                yield new | {"replicas": old["replicas"] + new["replicas"]}


def destroyed_on_proof(record: Record) -> Cases:
    """In the life of the ticket, each slot that the leaver ever held had 3 full, running copies elsewhere."""
    maps = sorted(record.views("shards"), key=lambda view: view["start"])
    destroyed = destructions(record)
    # A folder that outlives its record needs a proof of its own.
    folders = {e["member"]: e for e in record.of("folder")}
    late = [
        (member, last["end"])
        for member, last in folders.items()
        if not last["exists"]
        and last["end"] > destroyed.get(member, float("inf")) + TICKET_SECONDS
    ]
    for member, at in [*destroyed.items(), *late]:
        since = at - TICKET_SECONDS - SLACK
        useless = (
            {member}
            | leaving_throughout(record, since, at)
            | {
                f["member"]
                for f in record.of("frozen")
                if f["start"] < since and at < f["end"]
            }
        )
        held = slots_of(
            s
            for view in maps
            if view["end"] < at
            for s in view["out"]
            if any(r["member"] == member for r in s["replicas"])
        )
        near = [v for v in maps if v["end"] > since and v["start"] < at + BLIND_SECONDS]
        short = held - slots_of(s for s in states(near) if whole(s, useless))
        watched = any(at - BLIND_SECONDS < v["start"] < at for v in near) and any(
            v["start"] > at for v in near
        )
        if watched or not short:
            yield unless(
                not short,
                f"{member} was destroyed at {at}, when {len(short)} slots from {min(short, default=0)} lacked 3 copies outside {sorted(useless)}",
            )


def volumes_go_by_ledger(record: Record) -> Cases:
    destroyed = destructions(record)
    for member, last in {e["member"]: e for e in record.of("folder")}.items():
        if not last["exists"]:
            yield unless(
                destroyed.get(member, float("inf")) <= last["end"] + SLACK,
                f"the folder of {member} went at {last['end']}, before any `destroyed` record",
            )
    listed: dict[str, float] = {}
    for view in record.views("get volumes"):
        names = {volume["member"] for volume in view["out"]}
        for member in [
            m for m, at in listed.items() if m not in names and at < view["start"]
        ]:
            del listed[member]
            yield unless(
                is_destroyed(record, member, view["end"] + SLACK),
                f"the volume of {member} was unlisted at {view['end']}, before any `destroyed` record",
            )
        listed = dict.fromkeys(names, float(view["end"])) | listed


def ledger_is_append_only(record: Record) -> Cases:
    """Each reading is compared with the last that ended before it began."""
    views = record.views("ledger")
    ends = [view["end"] for view in views]
    for later in views:
        if earlier := bisect(ends, later["start"]):
            one = views[earlier - 1]
            yield unless(
                later["out"][: len(one["out"])] == one["out"],
                f"the ledger read at {one['end']} is not the start of that at {later['end']}",
            )


def stages_in_order(record: Record) -> Cases:
    """Only `ebb recover` calls back a destroyed member, whose folder a fault has kept."""
    stories: dict[str, str] = defaultdict(str)
    recoveries = [c for c in record.of("command") if c["line"].startswith("recover")]
    for entry in final_ledger(record):
        letter = LETTERS[entry["stage"]]
        is_recall = (
            letter == "c"
            and stories[entry["member"]].endswith("x")
            and any(c["start"] < time_of(entry) < c["end"] for c in recoveries)
        )
        stories[entry["member"]] += "r" if is_recall else letter
    for member, story in stories.items():
        yield unless(
            re.fullmatch("(m(ed?)?c|medvxr)*(medvx)?", story),
            f"{member} went through {story}",
        )


def identities_are_final(record: Record) -> Cases:
    paths = defaultdict(set)
    for view in record.views("get volumes"):
        for volume in view["out"]:
            paths[volume["member"]].add(volume["path"])
    for member, seen in paths.items():
        yield unless(len(seen) == 1, f"{member} had the volumes {sorted(seen)}")
    for member, at in destructions(record).items():
        shards = [
            s
            for v in record.views("shards")
            if v["start"] > at + SLACK
            for s in v["out"]
        ]
        serving = any(r["member"] == member for s in shards for r in s["replicas"])
        voting = any(
            member in v["out"]["coordinators"]
            for v in record.views("status")
            if v["start"] > at + SLACK and v["out"]["databaseUp"]
        )
        yield unless(
            not serving and not voting,
            f"{member} had a role after {at}, when it was destroyed",
        )


def pause_holds(record: Record) -> Cases:
    for pause in record.of("paused"):
        gone = [
            m
            for m, at in destructions(record).items()
            if pause["start"] + SLACK < at < pause["end"]
        ]
        yield unless(not gone, f"{gone} were destroyed during a pause")
