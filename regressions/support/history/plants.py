"""For each check, a copy of a real history with one small fault in it, which that check must find."""

import functools
import itertools

from .checks import FEATURES, OBSERVED, converted, of_family
from .gateways import PORTS
from .record import WIDTH, Record


def middle(events, test=lambda _: True):
    fitting = [it for it in events if test(it)]
    return fitting[len(fitting) // 2]


def with_last(history, key, value):
    return history.record.changed("last", history["last"][0], values=history.last | {key: value})


def edit(kind, test=lambda _: True, **changes):
    """Changes one event. A change is a value, or a function of the event."""

    def plant(history):
        event = middle(history[kind], test)
        return history.record.changed(kind, event, **{k: v(event) if callable(v) else v for k, v in changes.items()})

    return plant


def is_ok(event):
    return event.outcome == "ok"


def lose_write(history, window=None):
    before = history.windows(window)[0].start if window else history["last"][0].at
    write = max((it for it in history.answered("append") if it.end < before), key=lambda it: it.end)
    return with_last(history, write.key, history.last[write.key].replace(write.item, ""))


def double_write(history, among=None):
    items = among and {it.item for it in history[among] if it.outcome != "refused"}
    write = middle(history.answered("append"), lambda it: not among or it.item in items)
    return with_last(history, write.key, history.last[write.key] + write.item)


def stale_read(history):
    first = {it.key: it.end for it in history.answered("append") if it.reply == WIDTH}
    return edit("read", lambda it: is_ok(it) and it.start > first.get(it.key, it.end), reply=0, crc=0)(history)


def swap_in_pipeline(history):
    writes = [it for it in history.answered("append") if it.way == "pipeline"]
    a, b = middle(itertools.pairwise(writes), lambda it: (it[0].first, it[0].key) == (it[1].first, it[1].key))
    return with_last(history, a.key, history.last[a.key].replace(a.item, "").replace(b.item, b.item + a.item))


def move_into(name, **changes):
    def plant(history):
        window = history.windows(name)[0]
        times = {"start": window.start + 1e-4, "end": window.start + 2e-4}
        return edit("append", is_ok, **times, port=getattr(window, "ports", [0])[0], **changes)(history)

    return plant


def expire_early(history):
    leases = {it.key: it for it in history.answered("lease")}
    is_due = lambda it, lease: lease.end < it.start and it.end < lease.start + lease.life - 0.005
    return edit("peek", lambda it: is_ok(it) and it.key in leases and is_due(it, leases[it.key]), reply=0)(history)


def bring_back(history):
    leases = {it.key: it.end for it in history.answered("lease")}
    gone = middle(history.answered("peek"), lambda it: it.reply == 0 and it.start > leases.get(it.key, it.end))
    record = Record({**history.record, "peek": history["peek"][:]})
    record.add("peek", **vars(gone) | {"start": gone.end + 0.001, "end": gone.end + 0.002, "reply": 1})
    return record


def tear_cut(history, kind):
    """The cut loses the last write that was acknowledged before its newest was sent."""
    cut = history[kind][0]
    has = [it for it in history.answered("append") if it.reply <= len(cut.values.get(it.key, ""))]
    newest = max(it.start for it in has)
    lost = max((it for it in has if it.end < newest and it.key.startswith("list")), key=lambda it: it.end)
    return history.record.changed(kind, cut, values=cut.values | {lost.key: cut.values[lost.key][: lost.reply - WIDTH]})


def skip_key(history):
    scan, deleted = history["scan"][-1], {it.key for it in history["delete"]}
    oldest = min(set(scan.keys) - deleted, key=lambda key: int(key.partition(":")[2]))
    return history.record.changed("scan", scan, keys=[key for key in scan.keys if key != oldest])


def meet_write(history):
    off = middle(history["switch-off"], lambda it: it.ports)
    return edit("append", is_ok, start=off.at - 1, end=off.at + 1, port=off.ports[0], outcome="unanswered")(history)


def answer_from_afar(history):
    last = max((it for it in history["across"] if it.side == "far"), key=lambda it: it.start)
    return history.record.changed("across", last, outcome="ok")


def among(test, plant):
    return lambda history: plant(history.among(test))


def tear_bundle(history):
    key = middle(sorted(history.last), lambda it: it.startswith("set:"))
    return with_last(history, key, history.last[key][WIDTH:])


def run_doomed(history):
    write = middle(history["append"], lambda it: it.way == "doomed" and it.outcome == "refused")
    return with_last(history, write.key, history.last.get(write.key, "") + write.item)


def pop_twice(history):
    first = next(it.reply for it in history.answered("pop") if it.reply)
    return edit("pop", lambda it: is_ok(it) and it.reply != first, reply=first)(history)


def go_on_early(promise):
    return edit("wait", lambda it: it.promise == promise, went_on=lambda it: it.until - 1)


def lose_converted_write(history):
    if not (own := converted(history)):
        raise ValueError("no home was converted")
    return Record(dict(history.record) | {"converted last": lose_write(own)["last"]})


PLANTS = {
    "saved": lose_write,
    "three-zones": move_into("three zones frozen"),
    "linearizable": stale_read,
    "at-most-once": double_write,
    "no-effect": edit("append", is_ok, outcome="refused", reply="UNCERTAIN not run"),
    "uncertain-order": edit("append", lambda it: is_ok(it) and it.reply > WIDTH, outcome="uncertain", start=0, end=1),
    "pipeline-order": swap_in_pipeline,
    "atomic": edit("pair", crcs=[1, 2]),
    "errors": edit("append", outcome="refused", reply="TRYAGAIN"),
    "stages": edit("removal", stages=lambda it: [stage for stage in it.stages if stage != "verified"]),
    "zone-spread": edit("seats", zones=list("aabcd")),
    "once-resent": functools.partial(double_write, among="resent"),
    "once-repeated": edit("repeat", is_ok, reply=lambda it: it.reply + WIDTH),
    "watch": edit("append", lambda it: is_ok(it) and it.way == "watch", saw=lambda it: it.saw - WIDTH),
    "never-early": expire_early,
    "stays-expired": bring_back,
    "scan": skip_key,
    "dbsize": edit("count", dbsize=lambda it: it.scanned * 0.9),
    "overload": edit("append", is_ok, outcome="refused", reply="UNCERTAIN not run: the cluster is overloaded"),
    "export": functools.partial(tear_cut, kind="export"),
    "restore": functools.partial(tear_cut, kind="restore"),
    "kept-deadlines": edit("deadlines", got=lambda it: [-1, *it.got[1:]]),
    "sealed": move_into("sealed"),
    "safe-to-stop": meet_write,
    "hand-over": edit("counter", replies=lambda it: it.replies[1:]),
    "stays-open": move_into("upgrade", outcome="unanswered"),
    "saved-in-power-cut": functools.partial(lose_write, window="power cut"),
    "saved-beside-copies": functools.partial(lose_write, window="copied volumes"),
    "fence": answer_from_afar,
    "saved-beside-old-disk": functools.partial(lose_write, window="old disk"),
    "bundles": tear_bundle,
    "refused-requests": run_doomed,
    "raised-errors": among(lambda it: getattr(it, "way", None) == "raises", lose_write),
    "pops": pop_twice,
    "field-deadlines": among(of_family("brief-field"), expire_early),
    "local-stays-open": edit("append", lambda it: it.port in PORTS, opened=0, start=0, end=1, outcome="unanswered"),
    "local-stops": move_into("stop local gateway", outcome="unanswered", way="plain"),
    "token-ends": move_into("token ended"),
    "hold": go_on_early("hold"),
    "window": go_on_early("window"),
    "converted-history": lose_converted_write,
}
for name, test in FEATURES.items():
    PLANTS[f"{name}-saved"] = among(test, lose_write)
    PLANTS[f"{name}-linearizable"] = among(test, stale_read)
    PLANTS[f"{name}-once"] = among(test, functools.partial(double_write, among="resent"))
PLANTS |= {name: edit("observation", lambda it, name=name: it.promise == name, got="planted") for name in OBSERVED}

# With PRETEND=1 these commands aren't run, though they seem to succeed, and these flags are left out.
# Each must break the promises beside it.
PRETENDED = {
    "user remove db gone": ["users"],
    "user remove db u": ["requests-stand"],
    "user remove db dropped": ["whole-restore"],
    "token revoke": ["tokens", "audit-log", "token-ends", "gateway-tokens"],
    '"required"': ["tls"],
    "wait --hosts": ["retire"],
    "upgrade --": ["upgrade"],
    "import imported": ["import", "kept-deadlines"],
    "chaos freeze": ["three-zones"],
    "e=0": ["refused-whole"],
    "compare db": ["compare"],
    "--hold": ["hold"],
    "--window": ["window"],
}
