"""The promises about requests, coordinators, convergence and the command line."""

import json
import math
import re
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from judge_removal import lineage, time_of, whole
from record import CLUSTER, Cases, Event, Record, is_writable, unless

# "After 30 to 41 s".
OPERATOR_SECONDS = 41.0
RECOVERY_SECONDS, LOST_QUORUM_SECONDS = 2.0, 10.0
UNPROVED = re.compile(
    "came back without its latest writes|too few replicas can vouch|too few of its coordinators"
)
TEXT, NUMBER, NULL = str, (int, float), type(None)
PLACED = {"name": TEXT, "host": TEXT, "zone": TEXT}
STAGE = re.compile("marked|excluded|drained|verified|destroyed|cancelled")
SHAPES: dict[str, Any] = {
    "get hosts": [
        {
            "name": TEXT,
            "zone": TEXT,
            "pid": (int, NULL),
            "ready": bool,
            "retiring": bool,
        }
    ],
    "get pods": [
        {
            "name": TEXT,
            "cluster": (TEXT, NULL),
            "role": re.compile("member|operator"),
            "host": TEXT,
            "zone": TEXT,
            "pid": (int, NULL),
            "address": (TEXT, NULL),
            "volume": (TEXT, NULL),
        }
    ],
    "get volumes": [
        PLACED | {"cluster": TEXT, "member": TEXT, "path": re.compile("/.+")}
    ],
    "get clusters": [{"name": TEXT, "generation": int, "spec": {"members": int}}],
    "status": {
        "name": TEXT,
        "converged": bool,
        "waitingOn": [TEXT],
        "coordinators": [TEXT],
        "members": [
            PLACED
            | {
                "up": bool,
                "bytes": int,
                "stage": (STAGE, NULL),
                "config": ({"logLevel": TEXT, "cacheSize": TEXT}, NULL),
            }
        ],
        "shards": {"total": int, "writable": int, "fullyReplicated": int},
        "drain": {"bytesMoved": int, "bytesLeft": int, "etaSeconds": (NUMBER, NULL)},
    },
    "shards": [
        {
            "id": int,
            "slots": [int],
            "epoch": int,
            "primary": (TEXT, NULL),
            "replicas": [{"member": TEXT, "zone": TEXT, "full": bool}],
        }
    ],
    "ledger": [
        {
            "operation": (int, TEXT),
            "member": TEXT,
            "stage": STAGE,
            "at": re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}(Z|[+-]\d\d:\d\d)"),
        }
    ],
    "get controllers": [
        {
            "name": TEXT,
            "address": TEXT,
            "pid": (int, NULL),
            "leader": bool,
            "ready": bool,
        }
    ],
    "endpoint": {"url": re.compile(r"redis://:[^@]+@[^:]+:\d+")},
}


def fits(value: Any, shape: Any) -> bool:
    if isinstance(shape, tuple):
        return any(fits(value, option) for option in shape)
    if isinstance(shape, list):
        return isinstance(value, list) and all(fits(item, shape[0]) for item in value)
    if isinstance(shape, dict):
        return isinstance(value, dict) and all(
            key in value and fits(value[key], inner) for key, inner in shape.items()
        )
    if isinstance(shape, re.Pattern):
        return isinstance(value, str) and bool(shape.fullmatch(value))
    return type(value) is shape


def json_shapes(record: Record) -> Cases:
    for what, shape in SHAPES.items():
        for view in record.views(what):
            yield (
                None
                if fits(view["out"], shape)
                else f"`{what}` at {view['end']} gave {view['out']}"
            )


def exit_codes(record: Record) -> Cases:
    for c in record.of("command"):
        explained = c["code"] == 0 or (c["err"] + c["out"]).strip()
        yield unless(
            c["code"] in c["expect"] and explained,
            f"`{c['line']}` at {c['end']} exited {c['code']}, not {c['expect']}: {c['err'][-400:]}",
        )
    leaderless = record.of("minority") + record.of("everything-killed")
    for view in record.of("view"):
        excused = view["code"] == 1 and (
            view["what"] == "shards"
            or "orchestrator" in view["err"]
            or (
                "none of the controllers" in view["err"]
                and any(
                    gap["start"] < view["end"] and view["start"] < gap["end"]
                    for gap in leaderless
                )
            )
        )
        yield unless(
            view["code"] == 0 or excused,
            f"`{view['what']}` at {view['end']} exited {view['code']}: {view['err']}",
        )


def specs(record: Record) -> dict[int, Event]:
    return {
        c["generation"]: c["spec"]
        for view in record.views("get clusters")
        for c in view["out"]
    }


def zones_required(spec: Event) -> int:
    return int(spec.get("coordinatorZones") or spec["coordinators"])


def is_in_a_recovery(commands: list[Event], view: Event) -> bool:
    return any(
        c["start"] < view["end"] and view["start"] < c["end"] + RECOVERY_SECONDS
        for c in commands
    )


def recoveries(record: Record) -> list[Event]:
    return [c for c in record.of("command") if "--accept-data-loss" in c["line"]]


def unaided_restarts(record: Record) -> Iterator[tuple[float, float]]:
    """From each time that the coordinators were down for 10 s, until a shard is writable again."""
    up, began = math.inf, None
    for view in record.views("status"):
        status = view["out"]
        if not status["databaseUp"]:
            continue
        if not began and view["end"] > up + LOST_QUORUM_SECONDS:
            began = up
        if began and status["shards"]["writable"]:
            yield began, view["end"]
            began = None
        up = view["start"]


def zone_spread(record: Record) -> Cases:
    """Until a change has converged, the spread of any spec since the last convergence will do.

    A lost quorum restarts on one member, by itself or through `recover`. Then the spread must come before any write.
    """
    restarts, unaided = recoveries(record), list(unaided_restarts(record))
    by_generation, settled = specs(record), 1
    zones = {
        v["member"]: v["zone"]
        for view in record.views("get volumes")
        for v in view["out"]
    }
    for view in sorted(
        record.views("status"), key=lambda view: view["out"]["generation"]
    ):
        status = view["out"]
        settled = status["generation"] if status["converged"] else settled
        needed = [
            zones_required(spec)
            for g, spec in by_generation.items()
            if settled <= g <= status["generation"]
        ]
        has_restarted = is_in_a_recovery(restarts, view) or any(
            start < view["start"] < end for start, end in unaided
        )
        if has_restarted and not status["shards"]["writable"]:
            continue
        if status["databaseUp"] and needed:
            spanned = {zones.get(name, name) for name in status["coordinators"]}
            yield unless(
                len(spanned) >= min(needed),
                f"at {view['end']}, {status['coordinators']} span {sorted(spanned)}, not {min(needed)} zones",
            )


def spread_comes_first(record: Record) -> Cases:
    for first in record.of("first-write"):
        voters, members = first["status"]["coordinators"], first["status"]["members"]
        spanned = {member["zone"] for member in members if member["name"] in voters}
        yield unless(
            first["written"] and len(spanned) >= first["zones"],
            f"written by {first['end']}: {first['written']}, with coordinators in {sorted(spanned)}",
        )


def refused_whole(record: Record) -> Cases:
    for r in record.of("request"):
        if r["code"] in (2, 3) or "--dry-run" in r["line"]:
            yield unless(
                r["before"] == r["after"] and (r["code"] == 0 or r["err"]),
                f"`{r['line']}` exited {r['code']}, and {r['before']} became {r['after']}",
            )


def requests_are_kept(record: Record) -> Cases:
    requests = record.of("request")
    for r in requests:
        if r["code"] != 0 or not r["after"]:
            continue
        old, new = r["before"][0], r["after"][0]
        if r["wanted"] and new["generation"] <= old["generation"] + 1:
            kept = all(
                v is None or new["spec"].get(k) == v for k, v in r["wanted"].items()
            )
            yield unless(
                kept
                and (
                    new["generation"] > old["generation"] or new["spec"] == old["spec"]
                ),
                f"asked for {r['wanted']}, and got {new}",
            )
        elif r["line"].startswith("cancel"):
            starts = [
                s["clusters"][0]["generation"]
                for s in record.of("settled")
                if s["end"] < r["end"]
            ]
            earlier = [
                spec
                for g, spec in specs(record).items()
                if max(starts, default=1) <= g <= old["generation"]
            ]
            yield unless(new["spec"] in earlier, f"a cancel at {r['end']} led to {new}")
    for one, later in pairwise(record.views("get clusters")):
        if one["end"] < later["start"]:
            a, b = one["out"][0], later["out"][0]
            yield unless(
                a["generation"] < b["generation"]
                or (a["generation"], a["spec"]) == (b["generation"], b["spec"]),
                f"{a} was followed by {b}",
            )


def unmet(status: Event, spec: Event) -> Iterator[str]:
    """What a status itself shows to be short of the spec."""
    members, shards = status["members"], status["shards"]
    zones = Counter(member["zone"] for member in members)
    voters = [m for m in members if m["name"] in status["coordinators"]]
    facts = {
        "size": len(members) == spec["members"],
        "zones": "zones" not in spec or zones == +Counter(spec["zones"]),
        "liveness": all(member["up"] for member in members),
        "config": all(member["config"] == spec["config"] for member in members),
        "open removals": not any(member["stage"] for member in members),
        "coordinators": len(voters)
        == len(status["coordinators"])
        == spec["coordinators"],
        "spread": len({voter["zone"] for voter in voters}) >= zones_required(spec),
        "copies": shards["total"] == shards["fullyReplicated"],
        "shards": spec.get("shards", "auto") in ("auto", shards["total"]),
    }
    return (name for name, met in facts.items() if not met)


def converged_is_true(record: Record) -> Cases:
    by_generation = specs(record)
    for view in record.views("status"):
        status = view["out"]
        if status["converged"] and status["generation"] in by_generation:
            short = list(unmet(status, by_generation[status["generation"]]))
            yield unless(not short, f"converged at {view['end']}, but not in {short}")
    for r in record.of("request"):
        if r["status"] and r["after"] and r["status"]["converged"]:
            yield unless(
                r["status"]["generation"] >= r["after"][0]["generation"],
                f"after `{r['line']}`, status spoke of an older spec",
            )


def asked_while_frozen(record: Record) -> Iterator[tuple[Event, Event, list[Event]]]:
    """Each call, its status, and the members in it that were frozen from before it began until after it ended."""
    asked = [(view, view["out"]) for view in record.views("status")]
    for c in record.of("command"):
        if re.fullmatch("(status|wait).* -o json", c["line"]) and c["out"]:
            said = json.loads(c["out"])
            asked.append((c, said[0] if isinstance(said, list) else said))
    freezes = record.of("frozen")
    for call, status in asked:
        names = {
            f["member"]
            for f in freezes
            if f["start"] < call["start"] and call["end"] < f["end"]
        }
        if frozen := [m for m in status["members"] if m["name"] in names]:
            yield call, status, frozen


def converged_is_fresh(record: Record) -> Cases:
    for call, status, frozen in asked_while_frozen(record):
        yield unless(
            not status["converged"],
            f"converged at {call['end']}, though {frozen[0]['name']} was frozen",
        )


def counts_are_fresh(record: Record) -> Cases:
    """Unless it says that it doesn't know, a status counts nothing on a frozen member."""
    for call, status, frozen in asked_while_frozen(record):
        if status["safety"] in ("unknown", "unavailable"):
            continue
        zones = {m["zone"] for m in status["members"] if m not in frozen}
        claims = {
            "up": any(member["up"] for member in frozen),
            "safe": len(zones) < 3 and status["safety"] == "safe",
            "writable": len(zones) < 3 and status["shards"]["writable"],
            "replicated": len(zones) < 3 and status["shards"]["fullyReplicated"],
        }
        yield unless(
            not any(claims.values()),
            f"at {call['end']}, with {[m['name'] for m in frozen]} frozen, a {status['safety']} status claimed {claims}",
        )


def at_the_snapshot(record: Record, reboot: Event, what: str) -> Any:
    views = [v for v in record.views(what) if v["end"] < reboot["snapshot_at"]]
    return views[-1]["out"]


def leaves_two_logs_of_three(record: Record, reboot: Event) -> bool:
    """Whether the old disk is one of three voters', from before its last wipe or its seat."""
    name, status = reboot["member"], reboot["status"]
    if name not in status["coordinators"] or len(status["coordinators"]) != 3:
        return False

    def since(events: list[Event]) -> list[Event]:
        return [e for e in events if reboot["snapshot_at"] < e["end"] < reboot["end"]]

    zone = next(m["zone"] for m in status["members"] if m["name"] == name)
    lines = [c["line"].split() for c in since(record.of("command"))]
    statuses = [view["out"] for view in since(record.views("status"))]
    statuses.append(at_the_snapshot(record, reboot, "status"))
    return any(name not in s["coordinators"] for s in statuses) or any(
        words[:2] == ["chaos", "wipe"] and {name, zone} & {*words} for words in lines
    )


def unproved_shards(record: Record, reboot: Event) -> set[int]:
    """Those with a replica on the old disk, if that is from before their epoch."""
    then = [(s["slots"], s["epoch"]) for s in at_the_snapshot(record, reboot, "shards")]
    return {
        shard["id"]
        for shard in reboot["shards"] or []
        if any(replica["member"] == reboot["member"] for replica in shard["replicas"])
        and (shard["slots"], shard["epoch"]) not in then
    }


def waits_for_a_person_only_as_documented(record: Record) -> Cases:
    """Two rebooted disks can't show that they are current. So one old disk is a reason to, but only where it is no witness."""
    for reboot in record.of("rebooted"):
        status, when = reboot["status"], f"after a reboot, at {reboot['end']}"
        if not reboot["blockers"]:
            yield unless(is_writable(status), f"{when}, it neither served nor asked")
        for blocker in reboot["blockers"]:
            if status["databaseUp"]:
                is_due = set() < {*blocker["shards"]} <= unproved_shards(record, reboot)
            else:
                is_due = leaves_two_logs_of_three(record, reboot)
            yield unless(
                is_due
                and UNPROVED.search(blocker["cause"])
                and blocker["help"] == f"ebb recover {CLUSTER} --dry-run",
                f"{when}, with {reboot['member']} on an old disk, it waited: {blocker}",
            )


def converges(record: Record) -> Cases:
    for s in record.of("settled"):
        if s["code"] != 0:
            yield f"`wait` exited {s['code']} at {s['end']}: {s['said']}"
            continue
        names = {member["name"] for member in s["status"]["members"]}
        retiring = {host["name"] for host in s["hosts"] if host["retiring"]}
        facts = {
            "processes": names
            == set(s["alive"])
            & {p["name"] for p in s["pods"] if p["role"] == "member"},
            "pods": names == {p["name"] for p in s["pods"] if p["role"] == "member"},
            "volumes": names == {volume["member"] for volume in s["volumes"]},
            "hosts": not any(
                pod["host"] in retiring for pod in s["pods"] if pod["role"] == "member"
            ),
            "shards": s["shards"] and all(whole(shard, set()) for shard in s["shards"]),
        }
        short = [
            *unmet(s["status"], s["clusters"][0]["spec"]),
            *(n for n, met in facts.items() if not met),
        ]
        yield unless(
            not short, f"`wait` exited 0 before {s['end']}, but short in {short}"
        )


def hung_operators_are_replaced(record: Record) -> Cases:
    for hung in record.of("hung"):
        late = hung["start"] + OPERATOR_SECONDS
        succeeded = [
            (
                view["start"],
                any(
                    p["role"] == "operator" and p["pid"] not in (None, hung["pid"])
                    for p in view["out"]
                ),
            )
            for view in record.views("get pods")
            if hung["start"] < view["start"] < hung["end"]
        ]
        # A sample that comes late says nothing, unless it still shows no successor.
        replaced = any(seen for _, seen in succeeded) and all(
            seen for at, seen in succeeded if at > late
        )
        yield unless(
            replaced and not hung["left"],
            f"the operator froze at {hung['start']}: {replaced=}, still there: {hung['left']}",
        )
    for woken in record.of("woken"):
        added = woken["after"][len(woken["before"]) :]
        yield unless(
            woken["lived"] and not added,
            f"a replaced operator was to wake before {woken['end']}: it lived: {woken['lived']}, the ledger gained {added}",
        )


def shrinks_outlive_the_store(record: Record) -> Cases:
    for adopted in record.of("adopted"):
        names = [member["name"] for member in adopted["members"]]
        yield unless(
            len(names) == adopted["wanted"],
            f"a shrink to {adopted['wanted']} lost its store, and ended with {names}",
        )


def rollouts_keep_their_pace(record: Record) -> Cases:
    """By the ledgers, a cluster has its turn from its first record until the soak after its last."""
    for rollout in record.of("rollout"):
        turns = {
            name: (time_of(ledger[0]), time_of(ledger[-1]) + rollout["soak"])
            for name, ledger in rollout["ledgers"].items()
            if ledger
        }
        for name, (start, _) in turns.items():
            beside = [n for n, (first, last) in turns.items() if first <= start < last]
            yield unless(
                len(beside) <= rollout["at_once"], f"{name} started among {beside}"
            )
        yield unless(
            set(rollout["sizes"].values()) == {rollout["wanted"]},
            f"a rollout to {rollout['wanted']} ended with {rollout['sizes']}",
        )
    for halt in record.of("halted"):
        changed = [n for n, old in halt["before"].items() if halt["after"][n] != old]
        yield unless(len(changed) == 1, f"a bad config reached {changed}")


def controllers_fail_over(record: Record) -> Cases:
    """That no request or record is lost on the way is for `requests` and `append-only` to judge."""
    for change in record.of("failover"):
        yield unless(
            change["after"] == change["before"],
            f"with {change['lost']} lost, {change['before']} became {change['after']}",
        )
    for alone in record.of("minority"):
        yield unless(
            0 not in alone["codes"],
            f"one controller of three answered before {alone['end']}: {alone['codes']}",
        )


def rolls_back(record: Record) -> Cases:
    for r in record.of("rollback"):
        old, new = r["before"][0], r["after"][0]
        yield unless(
            r["code"] == 1
            and new["spec"] == old["spec"]
            and new["generation"] == old["generation"] + 2,
            f"`wait` exited {r['code']}, and {old} became {new}",
        )


def deletions_spread_no_config(record: Record) -> Cases:
    for held in record.of("held"):
        for member in held["members"]:
            yield unless(
                member["config"] == held["config"],
                f"in a pause, {member['name']} came back with {member['config']}",
            )


def map_is_sound(record: Record) -> Cases:
    """Every slot has one shard, no shard has two replicas in a zone, and epochs never go back."""
    restarts = recoveries(record)
    # A quorum that `recover` has restarted knows no epoch until the members have reported.
    views = [
        view
        for view in record.views("shards")
        if view["out"]
        and (
            all(s["primary"] for s in view["out"])
            or not is_in_a_recovery(restarts, view)
        )
    ]
    for one, later in pairwise(views):
        edges = sorted(shard["slots"] for shard in later["out"])
        covered = [first for first, _ in edges] + [16384] == [0] + [
            last + 1 for _, last in edges
        ]
        spread = all(
            len({r["zone"] for r in s["replicas"]}) == len(s["replicas"])
            for s in later["out"]
        )
        onward = one["end"] >= later["start"] or all(
            a["epoch"] <= b["epoch"] for a, b in lineage(one, later)
        )
        yield unless(
            covered and spread and onward,
            f"the map at {later['end']}: {covered=}, {spread=}, {onward=}",
        )


def progress_survives(record: Record) -> Cases:
    """The count is unknown only to an orchestrator that hasn't heard the database since it started."""
    ups = [
        c
        for c in record.of("command")
        if "orchestrator" in c["out"] and c["line"] == "up"
    ]
    views = [v for v in record.views("status") if v["out"]["operation"]]
    known = None
    for view in views:
        status, running = view["out"], not view["out"]["operation"]["finishedAt"]
        if (
            known
            and running
            and known["end"] < view["start"]
            and known["out"]["operation"]["id"] == status["operation"]["id"]
        ):
            restarted = any(
                known["start"] < up["end"] and up["start"] < view["end"] for up in ups
            )
            moved = known["out"]["drain"]["bytesMoved"], status["drain"]["bytesMoved"]
            if status["databaseUp"] or not restarted:
                yield unless(
                    moved[0] <= moved[1], f"bytesMoved went {moved} at {view['end']}"
                )
        known = view if status["databaseUp"] else known


def endpoint_is_stable(record: Record) -> Cases:
    for one, later in pairwise(record.views("endpoint")):
        yield unless(one["out"] == later["out"], f"it changed at {later['end']}")


def down_stops_everything(record: Record) -> Cases:
    for down in record.of("down"):
        yield unless(not down["left"], f"the processes {down['left']} were left")
