#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`, even if no holder of the watch's note answers.

First every host's gateway freezes after the `WATCH`, and the transaction goes to the endpoint, at once and after the maps have dropped them.
Then the other two are frozen during a `WATCH`, its gateway's machine dies, and they restart. With --control none of them freezes.
"""

from harness import *
from rebuilds import as_library, folder_of, gateways
from watchers import runs


def connect(address):
    link = as_library(lab, address)
    assert link.call("AUTH", "proxy", client.password) == "OK"
    return link


def freeze(names):
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", *(f"{name}/gateway" for name in names))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    lab.url, unwatched = lab.json("endpoint", "db")["url"], []
    client = Client(lab.url, 10)
    assert lab.until(lambda: len(gateways(lab)) == 4, 20)
    every, other = gateways(lab), connect(client.seed)
    own, *rest = hosts = [folder_of(lab, it).parent.name for it in every]

    watchers = {key: connect(every[0]) for key in ["at once", "later"]}
    assert all(link.call("WATCH", key) == other.call("SET", key, "changed") for key, link in watchers.items())
    freeze(hosts)
    if "--control" in sys.argv:
        lab.ebb("chaos", "kill", f"{own}/gateway")
    for key in watchers:
        unwatched += [key] * runs(connect(client.seed), "SET", key, "overwritten")
        time.sleep(6)
    lab.ebb("chaos", "heal")
    assert lab.until(lambda: len(gateways(lab)) == 4, 20)
    time.sleep(3)

    watcher = connect(every[0])
    freeze(rest)
    watched = watcher.call("WATCH", "unnoted")
    assert other.call("SET", "unnoted", "changed") == "OK"
    lab.ebb("chaos", "down", own)
    lab.ebb("chaos", "kill", *(f"{name}/gateway" for name in rest))
    if watched == "OK":
        time.sleep(5)
        unwatched += ["unnoted"] * runs(connect(every[1]), "SET", "unnoted", "overwritten")
    lab.figure = f"these ran unwatched: {unwatched}. The last WATCH got {watched}"
    lab.expect(not unwatched, "the other client's writes stand")
