#!/usr/bin/env python3
"""A proof finds damage anywhere in the segment that is being written, though it reads that in parts (docs/guarantees.md, 2).

Three times, a value is damaged in one member's last segment and in its mirror, and another member is replaced: an early value,
a middle one and the newest. The damage must be found before the leaver's volume goes. Each proof follows the last closely,
so none may build on what that one read. The last damage comes during a hold.

--control damages nothing, and none may be found.
"""

from harness import *


def spoil(value):
    """Returns whether the newest segment had it."""
    newest, found = max(data.glob("*.log")), False
    for path in newest, newest.with_suffix(".mirror"):
        text, at = path.read_bytes() if path.exists() else b"", -1
        while (at := text.find(value[:32], at + 1)) >= 0:
            found = True
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), value[:32] if CONTROL else bytes(32), at)
    return found


with Lab() as lab:
    signal.alarm(280)
    CONTROL, missed = "--control" in sys.argv, []
    lab.ebb("up", "--hosts", "a=1,b=1,c=2")
    lab.create(members=3, coordinators=3, shards=4)
    lab.url = lab.json("endpoint", "db")["url"]
    in_zone = lambda zone: next(name for name, it in lab.members().items() if it["zone"] == zone)
    keeper = in_zone("a")
    data = pathlib.Path(lab.get("volumes")[keeper]["path"], "data")
    findings = lambda: lab.ebb("logs", keeper).stdout.count("the log is damaged")
    for place in "early", "middle", "newest", "held":
        lab.fill(2.5, place)
        keys = [key for key in lab.filled if key.startswith(place)]
        Client(lab.url, 10).insist([("SET", key := f"{place}:last", value_of(key, 8192))], time.monotonic() + 30)
        keys = {"middle": keys[len(keys) // 2 :], "newest": []}.get(place, keys) + [key]
        leaver, before = in_zone("c"), findings()
        if place == "held":
            lab.ebb("replace", "db", leaver, "--hold", "10s")
            assert lab.until(lambda leaver=leaver: "drained" in lab.stages()[leaver], 60)
            time.sleep(4)
        assert any(spoil(value_of(key, 8192)) for key in keys), "no value is in the last segment"
        if place != "held":
            lab.ebb("replace", "db", leaver)
        assert lab.until(lambda leaver=leaver: "destroyed" in lab.stages()[leaver], 90), "the leaver stays"
        if not lab.expect((findings() > before) != CONTROL, f"{place}: damage is found if there is any"):
            missed.append(place)
        lab.converges(60, 3)
    lab.load(0)
    lab.figure = f"{len(missed)} of 4 proofs misjudged the log {missed or ''}".strip()
