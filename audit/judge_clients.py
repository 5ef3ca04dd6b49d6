"""The promises about full volumes, the proxy, scans, and addresses that members have left."""

import re
from collections import Counter

from judge_data import histories, refusals_have_no_effect
from linear import READS, writes
from record import Cases, Event, Record, unless

DELETIONS = {"DEL", "GETDEL"}
# "Writes go on within seconds" of a larger `volumeSize`.
ROOM_SECONDS = 5.0
PROXY_PATIENCE = 29.0
# A killed process takes a moment to go, and may accept a connection meanwhile.
DYING_SECONDS = 0.5
OUR_KEY = re.compile(r"\{g\d+\}[abn]|\{probe\}k*")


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
    """A counter that one proxied client owns rises by one for each answer, and by one at most for each lost."""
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


def proxy_hides_faults(record: Record) -> Cases:
    deaths = record.of("endpoint-killed")

    def excused(op: Event) -> bool:
        code = op["error"].split(" ")[0]
        if code == "CLOSED":
            return any(
                op["opened"] < d["end"] + DYING_SECONDS and d["start"] < op["end"]
                for d in deaths
            )
        if code == "UNCERTAIN" and "took effect" in op["error"]:
            return op["phase"] != "count"
        waited = op["end"] - op["start"] > PROXY_PATIENCE
        return code == "OOM" or (code in ("CLUSTERDOWN", "UNCERTAIN") and waited)

    for op in record.of("op"):
        if op["proxied"]:
            yield str(op) if "error" in op and not excused(op) else None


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
