"""What docs/clients.md promises of expiry and of WATCH."""

from collections import Counter

from record import Cases, Event, Record, unless

# Each change of primary may cost a round trip, and some links are made slow.
LATENESS = 5


def looks(record: Record) -> list[tuple[Event, Event]]:
    leases = {lease["key"]: lease for lease in record.of("lease")}
    return [(look, leases[look["key"]]) for look in record.of("look")]


def on_time(record: Record) -> Cases:
    for look, lease in looks(record):
        if look["held"]:
            late = look["start"] - lease["end"] - lease["life"]
            yield unless(late < LATENESS, f"{lease} was there {late:.3f} s too long")
        else:
            early = lease["start"] + lease["life"] - look["end"]
            yield unless(early <= 0, f"{lease} went {early:.3f} s early")


def gone_for_good(record: Record) -> Cases:
    gone: dict[str, float] = {}
    for look in sorted(record.of("look"), key=lambda look: look["end"]):
        if look["start"] > gone.get(look["key"], look["end"]):
            yield unless(not look["held"], f"{look['key']} came back")
        if not look["held"]:
            gone.setdefault(look["key"], look["end"])


def watches_notice(record: Record) -> Cases:
    raised = Counter((e["key"], e["found"]) for e in record.of("raised"))
    for (key, found), times in raised.items():
        yield unless(times == 1, f"{times} transactions raised {key} from {found}")
    for e in record.of("watched"):
        if e["how"] != "neighbour":
            yield unless(
                not e["passed"], f"a watch missed the {e['how']} of {e['key']}"
            )


def watches_ignore_neighbours(record: Record) -> Cases:
    """Any one may have met a change of primary, but not most."""
    passed = [e["passed"] for e in record.of("watched") if e["how"] == "neighbour"]
    if len(passed) >= 10:
        evidence = f"only {sum(passed)} of {len(passed)} passed"
        yield unless(2 * sum(passed) > len(passed), evidence)
