#!/usr/bin/env python3
"""`DBSIZE` must not count a key once for each shard that has had it.

1,000 keys are written, 3 shards split into 12, and the pods restart. Then every key is deleted. `DBSIZE` is an estimate, so it
may be a tenth off.

--control leaves out the restart.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=3)
    lab.url = lab.json("endpoint", "db")["url"]
    url, keys = urllib.parse.urlparse(lab.url), [f"key:{n}" for n in range(1000)]
    assert set(Client(lab.url).insist([("SET", key, "v") for key in keys], time.monotonic() + 20)) == {"OK"}
    lab.create(members=3, coordinators=3, shards=12)
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "--all")
        lab.converges(30)

    def count():
        link = Link((url.hostname, url.port), url.password, 10)
        link.call("AUTH", "proxy", url.password)
        for _ in range(3):
            time.sleep(2)
            size = link.call("DBSIZE")
        return size

    full = count()
    assert set(Client(lab.url).insist([("DEL", key) for key in keys], time.monotonic() + 20)) == {1}
    empty = count()
    lab.figure = f"DBSIZE is {full} with 1000 keys, and {empty} with none"
    lab.expect(abs(full - 1000) <= 100 and empty <= 100, "DBSIZE is about right")
