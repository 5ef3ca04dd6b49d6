"""The promises about full volumes, gateways, the proxy, scans, and addresses that members have left."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise
from math import inf

from judge_data import histories, refusals_have_no_effect
from linear import READS, writes
from load import READ_ALL
from record import Cases, Event, Record, unless
from resp import slot_of

DELETIONS = {"DEL", "GETDEL"}
# "Writes go on within seconds" of a larger `volumeSize`.
ROOM_SECONDS = 5.0
# A write is given up in the last second of a wait of 30 s or 4.5 s.
PROXY_PATIENCE, GATEWAY_PATIENCE = 29.0, 3.4
KILLING = {("chaos", "kill"), ("chaos", "down")}
ENDPOINT, HOSTS_GATEWAY = re.compile("endpoint"), re.compile(r"[a-e](-\d(/gateway)?)?")
# A killed process takes a moment to go, and may accept a connection meanwhile.
DYING_SECONDS = 0.5
UNDOING = {"retire": "--undo", "maintenance": "0s"}
# A gateway's port and its side ports.
GATEWAY_PORTS = 12
NEWS_SECONDS, IDLE_SECONDS = 3.0, 2.0
MOVING, LOST_WATCH = "this client is changing its gateway", "may have left a watch"
# "A fence lasts 4 s, of which a pause between two such calls counts as 1 s at most."
REFUSING_SECONDS, LONGEST_PAUSE = 4.0, 1.0
# "A minute with no such call ends the fence."
FORGETTING_SECONDS = 60.0
STOOD_STILL, STILL_SECONDS = "the gateway stood still", 5.0
OUR_KEY = re.compile(r"brief:.*|\{g\d+\}[abn]|\{probe\}k*")


def out_of_room(record: Record) -> Cases:
    """`OOM` comes only while volumes are full, only for what may add data, and has no effect."""
    yield from refusals_have_no_effect(record, "OOM")
    cramped = record.of("cramped")
    for op in record.of("op"):
        if op.get("error", "").startswith("OOM"):
            full = any(
                c["start"] < op["end"] and op["start"] < c["end"] + ROOM_SECONDS
                for c in cramped
            )
            adds = any(command[0] not in READS | DELETIONS for command in op["step"])
            yield unless(full and adds, f"{full=}, {adds=}: {op}")


def counted_once(record: Record) -> Cases:
    """A counter that one client owns rises by one for each answer, and by one at most for each lost."""
    for history in histories(record).values():
        answered = doubtful = 0
        for op in (op for op in history if op["phase"] == "count"):
            answered += op["outcome"] == "ok"
            doubtful += op["outcome"] == "unknown"
            if op["outcome"] == "ok":
                yield unless(
                    answered <= op["replies"][0] <= answered + doubtful,
                    f"answer {answered}, after {doubtful} lost, was {op}",
                )
        for op in history if answered else []:
            if op["phase"] == "final" and op["outcome"] == "ok":
                yield unless(
                    answered <= int(op["replies"][0][2] or 0) <= answered + doubtful,
                    f"{answered} answers and {doubtful} lost ended as {op}",
                )


def gateway_deaths(record: Record, of_endpoint: bool) -> list[Event]:
    """The times at which the audit itself killed the endpoint, or else any host's gateway."""

    def kills(line: str) -> bool:
        program, verb, *targets = [*line.split(), ""]
        reaches = ENDPOINT if of_endpoint else HOSTS_GATEWAY
        return (program, verb) in KILLING and any(map(reaches.fullmatch, targets))

    commands = [c for c in record.of("command") if kills(c["line"])]
    machines = [] if of_endpoint else record.of("machine-lost")
    return commands + machines + record.of("everything-killed")


def reasons_to_hand_over(record: Record) -> Iterator[tuple[str, float, float]]:
    """Each host that was retired, in maintenance, cut off or slow, with when that began and ended."""
    commands = [c for c in record.of("command") if c["code"] in (0, 1)]

    def lifted(command: Event, *words: str) -> float:
        later = (c for c in commands if c["start"] > command["start"])
        return next((c["end"] for c in later if {*words} <= {*c["line"].split()}), inf)

    hosts = {}
    for view in record.views("status"):
        for member in view["out"]["members"]:
            hosts[member["name"]] = member["host"]
            if member["sidelined"]:
                yield member["host"], view["start"] - NEWS_SECONDS, view["end"]
    for command in commands:
        verb, *words = command["line"].split()
        if verb in UNDOING and UNDOING[verb] not in words:
            for host in filter(HOSTS_GATEWAY.fullmatch, words):
                yield host, command["start"], lifted(command, UNDOING[verb], host)
        elif words[:1] == ["partition"]:
            for name in hosts.keys() & words:
                yield hosts[name], command["start"], lifted(command, "heal")
    for machine in record.of("isolated"):
        yield machine["address"], machine["start"], machine["end"]


def gateway_finder(record: Record) -> Callable[[str, int], str]:
    """Names a gateway by its host, or by its address if it has a machine to itself."""
    hosts = {
        first + side: host
        for event in record.of("gateway-ports")
        for host, first in event["ports"].items()
        for side in range(GATEWAY_PORTS)
    }
    return lambda address, port: hosts.get(port, address)


def handing_over(record: Record) -> Callable[[Event, float], float | None]:
    """When an operation's gateway got a reason to, if it had one between that time and the reply.

    A fault may keep it sealed until the round ends.
    """
    gateway_at = gateway_finder(record)
    calms = [settled["end"] for settled in record.of("settled")]
    spans: dict[tuple[str, float], float] = {}
    for host, start, lifted in reasons_to_hand_over(record):
        key = (host, next((c for c in calms if c > lifted), inf) + NEWS_SECONDS)
        spans[key] = min(start, spans.get(key, inf))
    return lambda op, since: min(
        (
            start
            for (host, end), start in spans.items()
            if host == gateway_at(op["address"], op["port"])
            and start < op["end"]
            and since < end
        ),
        default=None,
    )


def sent_away(record: Record) -> Callable[[Event], bool]:
    """`proxy` can't be redirected, so a hand-over refuses it."""
    hands_over = handing_over(record)
    return lambda op: (
        op["proxied"]
        and op["error"].startswith("UNCERTAIN not run")
        and bool(hands_over(op, op["start"]))
    )


def endpoint_ports(record: Record) -> set[str]:
    return {v["out"]["url"].rsplit(":", 1)[1] for v in record.views("endpoint")}


def refused_after_a_freeze(record: Record) -> Callable[[Event], bool]:
    """The audit froze that gateway for 5 s, and the connection is older than the thaw."""
    gateway_at, commands = gateway_finder(record), record.of("command")
    thaws = [c for c in commands if c["line"].startswith(("chaos heal", "chaos thaw"))]
    endpoints, freezes = endpoint_ports(record), []
    for command in commands:
        if command["line"].startswith("chaos freeze"):
            later = (c["end"] for c in thaws if c["start"] > command["start"])
            if (thaw := next(later, inf)) >= command["start"] + STILL_SECONDS:
                words = command["line"].replace("/gateway", "").split()
                freezes.append((words, command["start"] + STILL_SECONDS, thaw))

    def is_explained(op: Event) -> bool:
        if not op.get("error", "").endswith(STOOD_STILL):
            return False
        host = gateway_at(op["address"], op["port"])
        name = "endpoint" if str(op["port"]) in endpoints else host
        return any(
            name in words and op["opened"] < thaw and still < op["end"]
            for words, still, thaw in freezes
        )

    return is_explained


def fence_holds(calls: list[float]) -> bool:
    """Whether a fence that the first of these equal calls met still stands at the last."""
    pauses = [later - earlier for earlier, later in pairwise(calls)]
    return (
        sum(min(pause, LONGEST_PAUSE) for pause in pauses) <= REFUSING_SECONDS
        and max(pauses, default=0) <= FORGETTING_SECONDS
    )


def keys_of(op: Event) -> set[str]:
    return {word for command in op["step"] for word in command} & {*READ_ALL[1:]}


def refused_for_order(record: Record) -> Iterator[Event]:
    """The refusals in a move that the record shows a cause for. Each cause explains only 4 s of them."""
    gateway_at, hands_over = gateway_finder(record), handing_over(record)
    groups = histories(record)
    first_refusals: dict[tuple[float, float], float] = {}

    def gateway(op: Event) -> str:
        return gateway_at(op["address"], op["port"])

    def target(moved: Event) -> str:
        address, port = moved["error"].split(" ")[2].rsplit(":", 1)
        return gateway_at(address, int(port))

    def is_overtaken(op: Event, calls: list[Event]) -> bool:
        """Its gateway is handing over, and its keys have been used at another since just before."""
        began = hands_over(op, op["start"])
        if not began:
            return False
        first = first_refusals.setdefault((op["opened"], began), op["end"])
        return op["start"] < first + REFUSING_SECONDS and any(
            gateway(other) != gateway(op)
            and other["outcome"] != "refused"
            and other["end"] > began - NEWS_SECONDS
            and keys_of(other) & keys_of(op)
            and (writes(other) or writes(op))
            for other in calls
        )

    def repeats_a_redirected_call(op: Event, calls: list[Event]) -> bool:
        """The audit resends nothing, so the next equal call passes for the redirected one, however late."""
        equal = [other for other in calls if other["step"] == op["step"]]
        replies = sorted(it["end"] for it in equal if gateway(it) == gateway(op))
        return any(
            moved.get("error", "").startswith("MOVED")
            and target(moved) == gateway(op)
            and hands_over(moved, moved["start"])
            and fence_holds(
                [at for at in replies if moved["end"] < at < op["start"]]
                + [op["start"]]
            )
            for moved in equal
        )

    for op in record.of("op"):
        if op.get("error", "").endswith(MOVING) and not op["proxied"]:
            # To a gateway, those of one address and library are one client.
            calls = [
                other
                for other in groups[op["group"]]
                if (other["library"], other["proxied"]) == (op["library"], False)
                and other["start"] < op["end"]
            ]
            if repeats_a_redirected_call(op, calls) or is_overtaken(op, calls):
                yield op


def refused_for_a_watch(record: Record) -> Iterator[Event]:
    """A connection's first transaction, on a slot where a watcher has lost its connection.

    Or on any slot, "for a minute after all three holders have died together".
    """
    crashes = record.of("everything-killed")
    losses, firsts = record.of("watch-lost"), dict[float, Event]()
    for op in record.of("op"):
        if len(op["step"]) > 1:
            firsts.setdefault(op["opened"], op)
    for op in firsts.values():
        if LOST_WATCH in op.get("error", "") and not op["library"]:
            slot = slot_of(op["group"])
            if any(
                it["slot"] == slot and it["start"] < op["end"] for it in losses
            ) or any(it["start"] < op["start"] < it["end"] + 60 for it in crashes):
                yield op


def explained_closures(record: Record) -> Callable[[Event], bool]:
    endpoints = endpoint_ports(record)
    deaths = {kind: gateway_deaths(record, kind) for kind in (False, True)}
    hands_over, was_frozen = handing_over(record), refused_after_a_freeze(record)
    last_replies = {
        op["opened"]: op
        for op in record.of("op")
        if not op.get("error", "").startswith("CLOSED")
    }

    def was_left(op: Event) -> bool:
        """A hand-over closes a connection that it has sent away, or that is idle."""
        last = last_replies.get(op["opened"], {"end": op["opened"]})
        farewell = "UNCERTAIN not run" if op["proxied"] else "MOVED"
        return (
            last.get("error", "").startswith(farewell)
            or op["start"] > last["end"] + IDLE_SECONDS
        ) and bool(hands_over(op, last["end"]))

    return lambda op: (
        was_left(op)
        or was_frozen(last_replies.get(op["opened"], op))
        or any(
            op["opened"] < d["end"] + DYING_SECONDS and d["start"] < op["end"]
            for d in deaths[str(op["port"]) in endpoints]
        )
    )


def connections_stay_open(record: Record) -> Cases:
    """A client's own timeout is no closure."""
    is_explained = explained_closures(record)
    for op in record.of("op"):
        error = op.get("error", "")
        closed = error.startswith("CLOSED") and "timed out" not in error
        yield str(op) if closed and not is_explained(op) else None


def gateways_wait(record: Record) -> Cases:
    """A short fault shows as a delay, and not as an error."""
    is_sent_away = sent_away(record)
    explained = {
        *map(id, filter(refused_after_a_freeze(record), record.of("op"))),
        *map(id, refused_for_order(record)),
        *map(id, refused_for_a_watch(record)),
    }
    for op in record.of("op"):
        if op.get("error", "").startswith(("UNCERTAIN", "CLUSTERDOWN", "TRYAGAIN")):
            waited = op["end"] - op["start"]
            yield unless(
                waited > GATEWAY_PATIENCE or is_sent_away(op) or id(op) in explained,
                f"after {waited:.2f} s: {op}",
            )


def resends_keep_order(record: Record) -> Cases:
    """A stock client resends such a refusal after the rest of its pipeline, so none of the rest may have run."""
    refused = set()
    for op in record.of("op"):
        if op["pipeline"] in refused:
            yield unless(op["outcome"] != "ok", f"it ran behind a refusal: {op}")
        if op.get("error", "").startswith(("MOVED", "CLUSTERDOWN", "TRYAGAIN")):
            refused.add(op["pipeline"])
        elif op["phase"] == "outage":
            yield None


def proxy_hides_faults(record: Record) -> Cases:
    is_explained, is_sent_away = explained_closures(record), sent_away(record)
    was_frozen = refused_after_a_freeze(record)
    watchers = {*map(id, refused_for_a_watch(record))}

    def excused(op: Event) -> bool:
        code = op["error"].split(" ")[0]
        if code == "CLOSED":
            return is_explained(op)
        waited = op["end"] - op["start"] > PROXY_PATIENCE
        return (
            code == "OOM"
            or is_sent_away(op)
            or was_frozen(op)
            or id(op) in watchers
            or (code in ("CLUSTERDOWN", "UNCERTAIN") and waited)
        )

    for op in record.of("op"):
        if op["proxied"]:
            yield str(op) if "error" in op and not excused(op) else None


def sealed_gateways_run_nothing(record: Record) -> Cases:
    for safe in record.of("safe-to-stop"):
        for op in record.of("op"):
            if (
                op["port"] == safe["port"]
                and safe["start"] < op["start"] < op["end"] < safe["end"]
            ):
                yield unless(op["outcome"] != "ok", f"a sealed gateway ran {op}")


def lasting_keys(record: Record) -> dict[str, float]:
    """Keys that nobody tried to delete, and the time by which each existed."""
    since = {}
    for group, history in histories(record).items():
        changes = [op for op in history if writes(op)]
        if any(command[0] in DELETIONS for op in changes for command in op["step"]):
            continue
        for op in reversed(changes):
            name, key, *rest = op["step"][0]
            if op["outcome"] == "ok" and name in ("SET", "INCR") and len(rest) < 2:
                since[f"{{{group}}}{key}"] = op["end"]
    return since


def scans_are_whole(record: Record) -> Cases:
    lasting = lasting_keys(record)
    for scan in record.of("scan"):
        if scan["error"]:
            continue
        found: Counter[str] = Counter(scan["keys"])
        missed = [
            k for k, at in lasting.items() if at < scan["start"] and k not in found
        ]
        strange = [key for key in found if not OUR_KEY.fullmatch(key)]
        once = scan["where"] in ("endpoint", "proxy")
        twice = [k for k, n in found.items() if n > 1 and once]
        yield unless(
            not (missed or strange or twice),
            f"a scan at the {scan['where']} from {scan['start']} to {scan['end']} "
            f"missed {len(missed)}: {missed[:3]}, made up {strange[:3]} and repeated {twice[:3]}",
        )


def old_addresses_answer(record: Record) -> Cases:
    """With the value or with a way elsewhere. That no value is stale is for `linearizable` to judge."""
    for knock in record.of("knock"):
        error = knock["error"] or ""
        elsewhere = error.startswith("MOVED") and not error.endswith(
            f":{knock['port']}"
        )
        yield unless(not error or elsewhere, str(knock))


def reused_ports_serve(record: Record) -> Cases:
    for reuse in record.of("reused"):
        yield unless(
            not reuse["unanswered"],
            f"{reuse['heirs']} got an old port, and at {reuse['start']} its client couldn't write {reuse['unanswered']}",
        )


def maps_show_live_gateways(record: Record) -> Cases:
    for seen in record.of("gateways"):
        yield unless(
            seen["shown"] == seen["live"],
            f"at {seen['end']}, clients were sent to {seen['shown']}, and not {seen['live']}",
        )
