#!/usr/bin/env python3
"""A gateway goes to a new primary on the former one's word, before its map says so. Here that member is frozen or killed
as soon as it leads, or the shards split, or every pod is deleted. A pipeline's increments must each count once, and in order.

With --control the primaries only change.
"""

from harness import *

KEYS = [f"count:{number}" for number in range(48)] * 4
last, unsure, errors = collections.Counter(), collections.Counter(), collections.Counter()
wrong, waits, stop = [], [], threading.Event()


def count():
    while not stop.is_set():
        began = time.monotonic()
        link.send([("INCR", key) for key in KEYS])
        for key in KEYS:
            if isinstance(reply := link.read(), int):
                if not 0 < reply - last[key] <= 1 + unsure[key]:
                    wrong.append((key, last[key], reply))
                last[key], unsure[key] = reply, 0
            else:
                errors[reply[:20]] += 1
                unsure[key] += reply.startswith("UNCERTAIN") and not reply.startswith("UNCERTAIN not run")
        waits.append(time.monotonic() - began)


def primaries():
    return {shard["id"]: shard["primary"] for shard in lab.json("shards", "db")}


def hand_over():
    """Returns a host that has just begun to rest, and a member that took over from it."""
    before = primaries()
    former = collections.Counter(it for it in before.values() if it != "db-1").most_common(1)[0][0]
    host = lab.members()[former]["host"]
    lab.ebb("maintenance", host, "--for", "10m")
    heirs = lambda: [now for shard, now in primaries().items() if before[shard] == former != now and now]
    return host, lab.until(heirs, 20, 0.001)[0]


FAULTS = {
    "freeze": lambda heir: lab.ebb("chaos", "freeze", heir),
    "kill": lambda heir: lab.ebb("chaos", "down", heir),
    "split": lambda _: lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, shards=32)),
    "deletion": lambda _: lab.ebb("delete", "pods", "--all", "--new-addresses"),
}

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=10, shards=16)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    served = json.loads((lab.home / "hosts" / lab.members()["db-1"]["host"] / "gateway/served.json").read_text())
    link = Link(("127.0.0.1", served["clusters"]["db"]["port"]), url.password, 60)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    (counter := threading.Thread(target=count, daemon=True)).start()
    longest = {}
    for name, fault in FAULTS.items():
        waits.clear()
        host, heir = hand_over()
        if "--control" not in sys.argv:
            fault(heir)
        due = {key: last[key] + 40 for key in KEYS}
        has_counted = lambda due=due: all(last[key] >= due[key] for key in due)
        lab.expect(lab.until(has_counted, 15), f"every key counts on after the {name}")
        lab.ebb("chaos", "heal")
        lab.ebb("maintenance", host, "--for", "0s")
        lab.converges(40)
        longest[name] = round(max(waits), 1)
    lab.expect(counter.is_alive(), "the connection stayed open")
    stop.set()
    counter.join()
    lab.expect(not wrong, f"each increment counted once, and in order {wrong[:3] or ''}".strip())
    lab.figure = f"{last.total()} increments, longest waits in seconds {longest}, errors {dict(errors)}"
