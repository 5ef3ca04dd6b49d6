"""The promises about where shards go, and how fast."""

from collections import Counter
from itertools import pairwise
from statistics import mean

from judge_removal import destructions
from record import Cases, Event, Record, unless
from resp import slot_of

SIDELINED_SECONDS = 60.0
LET_BACK_SECONDS = 150.0
SHARDS_A_MEMBER = 4
FULLEST, EMPTIEST = 1.15, 0.75
LEADING_SECONDS = 5.0
# What a copy may send before its pace first holds it back.
BURST_BYTES = 1 << 20
# Each fault may cost what was in flight. A copy that started again would cost half its size or more.
RESENT = 1.3
# A disk keeps 128 MiB for logs, which may use some of it.
RESERVE_BYTES = 112 << 20


def holds(view: Event, member: str) -> bool:
    return any(r["member"] == member for s in view["out"] for r in s["replicas"])


def slow_members_are_sidelined(record: Record) -> Cases:
    for slowed in record.of("slowed"):
        member, cured = slowed["member"], slowed["cured"]
        maps = [view for view in record.views("shards") if view["out"]]
        for start, end in pairwise([*slowed["starts"], cured]):
            soon = min(start + SIDELINED_SECONDS, end)
            left = any(start < v["end"] < soon and not holds(v, member) for v in maps)
            named = any(
                start < view["end"] < soon and m["name"] == member and m["sidelined"]
                for view in record.views("status")
                for m in view["out"]["members"]
            )
            yield unless(
                left and named, f"{member} was slow at {start}: {left=}, {named=}"
            )
        yield unless(
            any(
                cured < v["start"] < cured + LET_BACK_SECONDS and holds(v, member)
                for v in maps
            ),
            f"{member} was quick from {cured}, and wasn't let back",
        )


def capped_drains_finish(record: Record) -> Cases:
    """The cap holds until clients outrun the copies. Then the drain ends, sooner than the cap allows."""
    for capped in record.of("capped"):
        moved = {
            view["end"]: view["out"]["drain"]["bytesMoved"]
            for view in record.views("status")
            if view["start"] > capped["start"]
        }
        over = [
            at
            for at, count in moved.items()
            if count > capped["cap"] * (at - capped["start"]) + BURST_BYTES
        ]
        yield unless(
            all(at > capped["flooded"] for at in over),
            f"the cap was passed at {over[:1]}, while writes were light",
        )
        yield unless(
            over and destructions(record),
            f"the drain from {capped['start']} never got past its cap",
        )


def caps_outlast_restarts(record: Record) -> Cases:
    """Each of the story's faults may bring another burst. A pause earns a copy nothing."""
    for limited in record.of("limited"):
        for view in record.views("status"):
            seconds = view["end"] - limited["start"]
            for pause in record.of("stood-still"):
                seconds -= max(0, min(view["end"], pause["end"]) - pause["start"])
            if limited["start"] < view["start"] and view["end"] < limited["end"]:
                moved = view["out"]["drain"]["bytesMoved"]
                yield unless(
                    moved <= limited["cap"] * seconds + 5 * BURST_BYTES,
                    f"{moved} bytes had moved after {seconds:.1f} s",
                )


def survivors_are_even(record: Record) -> Cases:
    """By the map and the keys that were written, which are all of one size, and again by what `status` says."""
    slots = [
        slot_of(g)
        for g in {op["group"] for op in record.of("op") if op["phase"] == "fill"}
    ]
    for shrunk in record.of("shrunk"):
        keys: Counter[str] = Counter()
        for shard in shrunk["shards"]:
            count = sum(
                shard["slots"][0] <= slot <= shard["slots"][1] for slot in slots
            )
            keys.update({replica["member"]: count for replica in shard["replicas"]})
        for held in [
            {m["name"]: keys[m["name"]] for m in shrunk["members"]},
            {m["name"]: m["bytes"] for m in shrunk["members"]},
        ]:
            quota = mean(held.values())
            for member in shrunk["members"]:
                zone = mean(
                    held[m["name"]]
                    for m in shrunk["members"]
                    if m["zone"] == member["zone"]
                )
                yield unless(
                    0
                    < EMPTIEST * quota
                    <= held[member["name"]]
                    <= FULLEST * min(quota, zone),
                    f"at {shrunk['end']}, {member['name']} is out of line in {held}",
                )


def copies_resume(record: Record) -> Cases:
    for copy in record.of("resumed"):
        yield unless(
            copy["least"] / RESENT < copy["moved"] < copy["least"] * RESENT,
            f"through its faults, a copy of {copy['least']} bytes moved {copy['moved']}",
        )


def pauses_hold_only_moves(record: Record) -> Cases:
    for pause in record.of("stood-still"):
        yield unless(
            0 < pause["before"] == pause["after"],
            f"in a pause, bytesMoved went from {pause['before']} to {pause['after']}",
        )
    for pause in record.of("paused"):
        if "is_whole" in pause:
            yield unless(
                pause["is_whole"],
                f"lost replicas weren't rebuilt in the pause from {pause['start']}",
            )


def shrinks_recall_the_sidelined(record: Record) -> Cases:
    """A shrink in which no status showed the recall is no case, unless it got stuck."""
    for recall in record.of("recall"):
        was_seen = any(
            recall["start"] < view["end"] < recall["end"]
            and "recalled" in str(view["out"])
            for view in record.views("status")
        )
        if was_seen or recall["leavers_left"]:
            yield unless(
                not recall["leavers_left"],
                f"from {recall['start']}, leavers waited for the slow {recall['member']}",
            )


def drains_wait_for_room(record: Record) -> Cases:
    """That no write is refused meanwhile is for `oom` and `serves` to judge."""
    for squeeze in record.of("squeezed"):
        yield unless(
            squeeze["least_free"] > RESERVE_BYTES,
            f"drains left a disk with {squeeze['least_free']} bytes free",
        )
        yield unless(
            any("space" in " ".join(s["waitingOn"]) for s in squeeze["statuses"]),
            f"no status spoke of space: {[s['waitingOn'] for s in squeeze['statuses']]}",
        )


def shards_follow_members(record: Record) -> Cases:
    for grown in record.of("grown"):
        shards, names = grown["shards"], {m["name"] for m in grown["members"]}
        # A member that has just restarted gets its shards back a moment after `wait` returns.
        maps = [shards] + [
            view["out"]
            for view in record.views("shards")
            if 0 < view["end"] - grown["end"] < LEADING_SECONDS
        ]
        idle = min((names - {shard["primary"] for shard in it} for it in maps), key=len)
        yield unless(
            len(shards) >= SHARDS_A_MEMBER * len(names) and not idle,
            f"{len(names)} members have {len(shards)} shards, and {idle} lead none",
        )
