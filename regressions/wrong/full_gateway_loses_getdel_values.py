#!/usr/bin/env python3
"""A GETDEL gives its caller the value, or leaves the key alone, however full the gateway is.

Twenty clients each ask for ten values of 4 MiB, and read nothing for a while. With --control there are two.
"""

from harness import *

CLIENTS, VALUE = 2 if "--control" in sys.argv else 20, b"x" * 4 * MIB

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    node = Link((url.hostname, url.port), url.password).call("CLUSTER", "SLOTS")[0][2]
    checker, *links = (Link((node[0].decode(), node[1]), url.password, 40) for _ in range(1 + CLIENTS))
    keys = [[f"job:{client}:{n}" for n in range(10)] for client in range(CLIENTS)]
    assert all(checker.call("SET", key, VALUE) == "OK" for lot in keys for key in lot)
    for link, lot in zip(links, keys):
        link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
        link.send([("GETDEL", key) for key in lot])
    lab.until(lambda: not any(checker.call("EXISTS", lot[-1]) for lot in keys), 15, 1)
    time.sleep(2)
    outcomes = collections.Counter()
    for link, lot in zip(links, keys):
        for key in lot:
            try:
                is_taken = link.read() == VALUE
            except ConnectionError:
                is_taken = False
            outcomes["taken" if is_taken else "kept" if checker.call("EXISTS", key) == 1 else "lost"] += 1
    lab.figure = str(dict(outcomes))
    lab.expect(outcomes["taken"] and not outcomes["lost"], "no value is lost")
