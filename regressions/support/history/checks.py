"""The judge. Each check yields, for every case that it finds in a history, whether it held and what shows that."""

import bisect
import collections
import functools
import itertools
import math
import zlib

from .gateways import PORTS
from .record import WIDTH, Record, items, value_of
from .values import UNORDERED, family, parts

STAGES = ["marked", "excluded", "drained", "verified", "destroyed"]
REQUESTS = ["append", "read", "resent", "repeat", "insert", "delete", "lease", "peek", "push", "pop"]


class History:
    def __init__(self, record):
        self.record, self.last = record, record["last"][0].values

    def __getitem__(self, kind):
        return self.record[kind]

    def answered(self, kind):
        return [it for it in self[kind] if it.outcome == "ok"]

    def requests(self):
        return itertools.chain.from_iterable(self[kind] for kind in REQUESTS)

    def among(self, test):
        """With only those requests."""
        return History(Record(dict(self.record) | {kind: list(filter(test, self[kind])) for kind in REQUESTS}))

    def windows(self, name):
        return [it for it in self["window"] if it.name == name]

    @functools.cached_property
    def places(self):
        """For each item, its list's length just after it, once for each time that it took effect."""
        places = collections.defaultdict(list)
        for key in {it.key for it in self["append"]}:
            for index, item in enumerate(items(self.last.get(key, ""))):
                places[item].append((index + 1) * WIDTH)
        return dict(places)

    @functools.cached_property
    def orders(self):
        """For each list, its writes and reads with their ranks in the only order that its last value allows."""
        orders = collections.defaultdict(list)
        for it in self["append"]:
            if it.item in self.places:
                orders[it.key].append((self.places[it.item][0], it))
        for it in self.answered("read"):
            orders[it.key].append((it.reply + 0.5, it))
        return [sorted(order, key=lambda it: (it[0], it[1].start)) for order in orders.values()]

    def predecessors(self, counts=lambda _: True):
        """Each of those, with the one that was sent last among itself and all that took effect before it."""
        for order in self.orders:
            latest = None
            for it in (it for _, it in order if counts(it)):
                latest = it if not latest or it.start > latest.start else latest
                yield it, latest


def as_part(part, value):
    """What a key's part must hold, if the key has this value."""
    return "".join(sorted(items(value))) if family(part) in UNORDERED else value


def saved(history, before=math.inf):
    deletions = {it.key: it.outcome for it in history["delete"]}
    for it in history.answered("append"):
        if it.end < before:
            yield it.reply in history.places.get(it.item, []), it
    for it in history.answered("insert"):
        if it.end < before and deletions.get(it.key, "refused") == "refused":
            yield history.last.get(it.key) == value_of(it.key), it
    for it in history.answered("delete"):
        if it.end < before:
            yield it.key not in history.last, it


def three_zones(history):
    for window in history.windows("three zones frozen"):
        for it in history["append"] + history["insert"]:
            if window.start < it.start < window.end:
                yield it.outcome != "ok" or it.end > window.end, it


def linearizable(history):
    for it in history.answered("read"):
        yield zlib.crc32(as_part(it.part, history.last.get(it.key, "")[: it.reply]).encode()) == it.crc, it
    for it, earlier in history.predecessors():
        if it.outcome == "ok":
            yield earlier.start <= it.end, (it, "took effect after", earlier)


def at_most_once(history):
    sent = {it.item for it in history["append"]}
    for item, places in history.places.items():
        yield len(places) == 1 and item in sent, (item, places)


def no_effect(history, reason=""):
    for it in history["append"]:
        if it.outcome == "refused" and reason in it.reply:
            yield it.item not in history.places, it
    for it in history["insert"]:
        if it.outcome == "refused" and reason in it.reply:
            yield it.key not in history.last, it


def uncertain_order(history):
    """It must have taken effect, if at all, by the time that any write sent after its reply was acknowledged."""
    writes = sorted(history.answered("append"), key=lambda it: it.start)
    starts = [it.start for it in writes]
    soonest = [*itertools.accumulate((it.end for it in reversed(writes)), min, initial=math.inf)][::-1]
    for it, earlier in history.predecessors():
        if it.outcome == "uncertain":
            yield earlier.start <= soonest[bisect.bisect(starts, it.end)], (it, "took effect after", earlier)
    for it, earlier in history.predecessors(lambda it: hasattr(it, "item")):
        if it.outcome == "uncertain":
            yield earlier.start <= it.end, (it, "took effect after", earlier)
    yield from ((True, it) for it in history["append"] if it.outcome == "uncertain" and it.item not in history.places)


def pipeline_order(history):
    reached = {}
    for it in history["append"]:
        if it.way == "pipeline" and it.item in history.places:
            yield reached.get((it.first, it.key), 0) < history.places[it.item][0], it
            reached[it.first, it.key] = history.places[it.item][0]


def twins(values):
    for key in {key if parts(key) else key.partition(":")[2] for key in values}:
        for part in parts(key):
            yield values.get(part, "") == as_part(part, values.get(key, "")), f"{key} differs from {part}"


def atomic(history):
    yield from ((it.crcs[0] == it.crcs[1], it) for it in history["pair"])
    yield from twins(history.last)


def errors(history):
    required = history.windows("TLS required")
    for it in itertools.chain(history.requests(), history["size"], history["error"]):
        if it.outcome == "ok":
            continue
        if it.reply.startswith("ERR this cluster requires TLS"):
            yield not it.has_tls and any(window.start < it.end and it.start < window.end for window in required), it
        elif it.reply.startswith(("MOVED", "ASK")):
            yield it.user != "proxy" and it.port not in PORTS, it
        elif it.reply.startswith(("NOSCRIPT", "ERR")):
            yield getattr(it, "way", None) == ("doomed" if it.reply.startswith("ERR") else "by hash"), it
        else:
            yield it.reply.startswith(("UNCERTAIN", "EXECABORT", "NIL", "CLOSED")), it


def once_resent(history):
    in_doubt = {it.item for it in history["resent"] if it.outcome != "refused"}
    for it in history.answered("append"):
        if it.item in in_doubt:
            yield history.places.get(it.item) == [it.reply], it


def once_repeated(history):
    for it in history.answered("repeat"):
        yield it.reply == it.first and history.places.get(it.item) == [it.first], it


def watch(history):
    return ((it.reply == it.saw + WIDTH, it) for it in history.answered("append") if it.way == "watch")


def never_early(history):
    leases = {it.key: it for it in history.answered("lease")}
    for it in history.answered("peek"):
        # Deadlines are in whole milliseconds.
        if (lease := leases.get(it.key)) and lease.end < it.start and it.end < lease.start + lease.life - 0.001:
            yield it.reply == 1, (it, lease)


def stays_expired(history):
    leases, gone = {it.key: it for it in history.answered("lease")}, collections.defaultdict(lambda: math.inf)
    peeks = [it for it in history.answered("peek") if it.key in leases and leases[it.key].end < it.start]
    for it in peeks:
        if it.reply == 0:
            gone[it.key] = min(gone[it.key], it.end)
    yield from ((it.reply == 0, it) for it in peeks if it.start > gone[it.key])
    for key, it in leases.items():
        # A restart of all three machines may add its outage, and a minute.
        if gone[key] < math.inf or it.end + it.life + 120 < history["last"][0].at:
            yield key not in history.last, it


def scans(history):
    deleted, inserts = {it.key: it.start for it in history["delete"]}, collections.defaultdict(list)
    for it in history["insert"]:
        if it.key.startswith("new"):
            inserts[it.key[-1]].append(it)
    for scan in history["scan"]:
        found, sent = collections.Counter(scan.keys), inserts[scan.suffix]
        lasting = [it.key for it in sent if it.outcome == "ok" and it.end < scan.start]
        wrong = [key for key in lasting if deleted.get(key, math.inf) > scan.end and found[key] != 1]
        wrong += found.keys() - {it.key for it in sent}
        yield not wrong, (scan.start, scan.end, wrong[:5])


def dbsize(history):
    """The manual calls it an estimate, and gives no bound. It must be within 5% at rest, and never 10% short."""
    yield from ((abs(it.dbsize - it.scanned) <= it.scanned / 20, it) for it in history["count"])
    deleted = {it.key for it in history["delete"]}
    added = sorted(it.end for it in history.answered("insert") if it.key not in deleted)
    for it in history.answered("size"):
        least = bisect.bisect(added, it.start)
        yield it.reply >= 0.9 * least, (it, least)


def cuts(history, kind):
    """Some instant in the allowed span follows the sending of all that a cut has, and precedes any sight of the rest."""
    deletions = {it.key: it for it in history["delete"]}
    for cut in history[kind]:
        has, lacks = [], []
        for order in history.orders:
            value = cut.values.get(key := order[0][1].key, "")
            yield history.last.get(key, "").startswith(value), f"{key} has a value that it never had"
            for rank, it in order:
                if int(rank) > len(value):
                    lacks.append(it)
                elif rank <= len(value):
                    has.append(it)
        for it in history["insert"]:
            deletion = deletions.get(it.key)
            if it.key in cut.values:
                yield cut.values[it.key] == value_of(it.key), it
                has.append(it)
                lacks += [deletion] if deletion else []
            elif not deletion or deletion.outcome == "refused" or deletion.start > cut.latest:
                lacks.append(it)
        newest = max(has, key=lambda it: it.start)
        oldest = min((it for it in lacks if it.outcome == "ok"), key=lambda it: it.end)
        held = max(newest.start, cut.earliest) <= min(oldest.end, cut.latest)
        yield held, (f"a cut between {cut.earliest} and {cut.latest} has", newest, "and lacks", oldest)
        yield from twins(cut.values)


def kept_deadlines(history):
    for it in history["deadlines"]:
        yield from ((a > 0 and abs(a - b) < 2000, (it.of, a, b)) for a, b in zip(it.got, it.original))


def sealed(history, name="sealed"):
    for window in history.windows(name):
        for it in history["append"] + history["read"]:
            # A token's write may have taken effect at another port, and is then told so by an ordinary reply.
            if it.port in window.ports and window.start < it.start < window.end and it.end < window.end:
                yield it.outcome != "ok" and getattr(it, "item", None) not in history.places, it


def safe_to_stop(history):
    """No write that took effect still awaited its reply from a host as that was switched off."""
    for off in history["switch-off"]:
        met = [it for it in history["append"] if it.port in off.ports and it.start < off.at < it.end]
        met = [it for it in met if it.outcome == "unanswered" and it.item in history.places]
        yield not met, met[:1]


def stock_counts(history):
    for counter in history["counter"]:
        count = doubts = 0
        for reply in counter.replies:
            if isinstance(reply, str):
                yield reply.startswith("UNCERTAIN"), reply
                doubts += not reply.startswith("UNCERTAIN not run")
            else:
                yield count < reply <= count + 1 + doubts, f"{reply} follows {count}"
                count, doubts = reply, 0


def stays_open(history):
    for window in history.windows("upgrade"):
        yield from (
            (it.outcome != "unanswered", it) for it in history.requests() if window.start < it.start < window.end
        )


def saved_through(history, name):
    for window in history.windows(name):
        yield from saved(history, window.end)


def fence(history):
    """Once the recovered shard has taken a write, those given up answer nothing. They did answer before the cut."""
    answers = history.answered("across")
    for recovery in history["recovery"]:
        writes = [it.end for it in answers if (it.side, it.command) == ("near", "SET") and it.end > recovery.start]
        if writes and any(it.side == "far" and it.end < recovery.start for it in answers):
            for it in history["across"]:
                if it.side == "far" and min(writes) < it.start:
                    yield it.outcome != "ok" and recovery.unforced == 3, (it, recovery)


def doomed(history):
    for it in history["append"]:
        if it.way == "doomed":
            yield it.outcome != "ok" and it.item not in history.places, it


def pops(history):
    """Each job is taken once, or is still there. A pop that was never answered may have taken one."""
    left = [item for key, value in history.last.items() if family(key) == "jobs" for item in items(value)]
    found = collections.Counter(left + [it.reply for it in history.answered("pop") if it.reply])
    allowed = {"ok": [0, 1], "uncertain": [0, 1], "unanswered": [0, 1], "refused": [0]}
    yield from ((found[it.item] in allowed[it.outcome], it) for it in history["push"])
    missing = [it for it in history.answered("push") if not found[it.item]]
    if found:
        yield len(missing) <= len(history["pop"]) - len(history.answered("pop")), missing[:3]


def local_stays_open(history):
    """Only its own fault, or a demand for TLS, closes a connection to a local gateway."""
    causes = [it for how in ("kill", "stop", "freeze") for it in history.windows(f"{how} local gateway")]
    for it in itertools.chain(history.requests(), history["error"]):
        if it.port in PORTS:
            met = [cause for cause in causes if it.port in cause.ports] if it.outcome == "unanswered" else []
            met += [] if it.has_tls else history.windows("TLS required")
            yield it.outcome != "unanswered" or any(it.opened < w.end and w.start < it.end for w in met), it


def local_stops(history):
    """A gateway that is asked to stop answers each write that takes effect."""
    for window in history.windows("stop local gateway"):
        writes = [it for it in history["append"] if it.port in window.ports and it.way != "once"]
        met = [it for it in writes if it.start < window.end and window.start < it.end and it.outcome == "unanswered"]
        yield not (ran := [it for it in met if it.item in history.places]), ran[:1]


def waits(history, promise):
    yield from ((it.went_on >= it.until, it) for it in history["wait"] if it.promise == promise)
    yield from observed(history, promise)


def converted(history):
    """The history of the home that was converted."""
    own = {kind.removeprefix("converted "): it for kind, it in history.record.items() if kind.startswith("converted ")}
    return History(Record(own)) if own else None


def conversion(history):
    if own := converted(history):
        for check in saved, linearizable, at_most_once, no_effect, pipeline_order, once_resent, once_repeated:
            yield from check(own)


def of_family(*names):
    return lambda it: family(getattr(it, "key", "")) in names


def within(test, *checks):
    """The older promises, for the requests of a newer feature alone."""

    def check(history):
        some = history.among(test)
        return itertools.chain.from_iterable(it(some) for it in checks)

    return check


def stages(history):
    return ((it.stages == STAGES, it) for it in history["removal"])


def zone_spread(history):
    return ((len(set(it.zones)) == 5, it) for it in history["seats"])


def observed(history, promise):
    return ((it.got == it.expected, it) for it in history["observation"] if it.promise == promise)


OBSERVED = ["converges", "refused-whole", "retire", "rolling", "requests-stand", "stamps", "power-cut", "upgrade"]
OBSERVED += ["backup", "import", "compare", "tls", "users", "tokens", "audit-log", "local-gateway", "gateway-tokens"]
OBSERVED += ["undo", "host-pools", "headroom", "whole-restore", "conversion"]
FEATURES = {
    "scripts": of_family("scripted", "bundle"),
    "collections": of_family("queue", "bundle"),
    "local": lambda it: it.port in PORTS,
}
CHECKS = {
    "saved": saved,
    "three-zones": three_zones,
    "linearizable": linearizable,
    "at-most-once": at_most_once,
    "no-effect": no_effect,
    "uncertain-order": uncertain_order,
    "pipeline-order": pipeline_order,
    "atomic": atomic,
    "errors": errors,
    "stages": stages,
    "zone-spread": zone_spread,
    "once-resent": once_resent,
    "once-repeated": once_repeated,
    "watch": watch,
    "never-early": never_early,
    "stays-expired": stays_expired,
    "scan": scans,
    "dbsize": dbsize,
    "overload": functools.partial(no_effect, reason="overloaded"),
    "export": functools.partial(cuts, kind="export"),
    "restore": functools.partial(cuts, kind="restore"),
    "kept-deadlines": kept_deadlines,
    "sealed": sealed,
    "safe-to-stop": safe_to_stop,
    "hand-over": stock_counts,
    "stays-open": stays_open,
    "saved-in-power-cut": functools.partial(saved_through, name="power cut"),
    "saved-beside-copies": functools.partial(saved_through, name="copied volumes"),
    "fence": fence,
    "saved-beside-old-disk": functools.partial(saved_through, name="old disk"),
    "bundles": lambda history: twins({key: it for key, it in history.last.items() if "bundle:" in key}),
    "refused-requests": doomed,
    "raised-errors": within(lambda it: getattr(it, "way", None) == "raises", saved),
    "pops": pops,
    "field-deadlines": within(of_family("brief-field"), never_early, stays_expired),
    "local-stays-open": local_stays_open,
    "local-stops": local_stops,
    "token-ends": functools.partial(sealed, name="token ended"),
    "hold": functools.partial(waits, promise="hold"),
    "window": functools.partial(waits, promise="window"),
    "converted-history": conversion,
}
for name, test in FEATURES.items():
    CHECKS[f"{name}-saved"] = within(test, saved, no_effect, pipeline_order)
    CHECKS[f"{name}-linearizable"] = within(test, linearizable, watch)
    CHECKS[f"{name}-once"] = within(test, once_resent)
CHECKS |= {promise: functools.partial(observed, promise=promise) for promise in OBSERVED}
