#!/usr/bin/env python3
"""No outage ends the window of a token early, and tokens still end (docs/clients.md).

With a window of 15 s, lone writes and transactions are repeated after each of three outages of 18 s: two zones frozen, every member
frozen, and everything killed during a split. --control leaves the outages out.
"""

from harness import *

KEYS, WINDOW, OUTAGE = [f"key:{n}" for n in range(200)], 15, 18


def count(token):
    """Raises each key twice, and returns the replies."""
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 35)
    link.call("AUTH", "proxy", url.password)
    for key in KEYS:
        transaction = [("MULTI",), ("ONCE", key, f"{token}, together"), ("INCR", key), ("EXEC",)]
        link.send([("ONCE", key, token, "INCR", key), *transaction])
    replies = [[link.read() for _ in range(5)][::4] for _ in KEYS]
    return count(token) if "UNCERTAIN" in str(replies) else replies


def freeze(*targets):
    lab.ebb("chaos", "freeze", *targets)
    time.sleep(OUTAGE)
    lab.ebb("chaos", "heal")


def kill_in_a_split():
    lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec | {"shards": 24}))
    assert lab.until(lambda: len(lab.json("shards", "db")) > 6, 5, 0.02)
    lab.ebb("chaos", "kill", "all")
    time.sleep(OUTAGE)
    lab.ebb("up")


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**(spec := {"members": 3, "coordinators": 3, "shards": 6, "onceWindow": f"{WINDOW}s"}))
    outages = {"two zones": lambda: freeze("b", "c"), "all": lambda: freeze(*lab.members()), "killed": kill_in_a_split}
    for turn, (token, outage) in enumerate(outages.items()):
        wanted = [[2 * turn + 1, ["OK", 2 * turn + 2]]] * len(KEYS)
        assert count(token) == wanted
        if "--control" not in sys.argv:
            outage()
        lab.expect(count(token) == wanted, f"repeats get the first replies: {token}")
    began = time.monotonic()
    have_ended = lambda: all(min(lone, together[1]) > 6 for lone, together in count(token))
    lab.expect(lab.until(have_ended, 3 * WINDOW, 1), "tokens end")
    lab.figure = f"the last tokens ended {time.monotonic() - began:.0f} s after the last outage"
