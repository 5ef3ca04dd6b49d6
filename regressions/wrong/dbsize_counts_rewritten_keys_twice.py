#!/usr/bin/env python3
"""Expired keys leave `DBSIZE` within seconds (docs/clients.md), and a key that was written again counts once.

3,000 keys reach tables, and 3 shards split into 12. A quarter of the keys then expire, and later the rest are written again.
`DBSIZE` is an estimate, so it may be a tenth off. With --control the keys stay in memory, and with --busy the writes never stop.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=3)
    lab.url = lab.json("endpoint", "db")["url"]
    url, keys = urllib.parse.urlparse(lab.url), [f"key:{n}" for n in range(3000)]
    insist = lambda commands: set(Client(lab.url).insist(commands, time.monotonic() + 20))

    def comes_to(count, meanwhile=lambda: None):
        def is_near():
            meanwhile()
            link = Link((url.hostname, url.port), url.password, 10)
            link.call("AUTH", "proxy", url.password)
            size = link.call("DBSIZE")
            lab.figure = f"DBSIZE is {size} with {count} keys"
            return abs(size - count) <= count / 10

        held = lab.until(is_near, 6, 0.5)
        lab.say(lab.figure)
        return held

    assert insist([("SET", key, "v") for key in keys]) == {"OK"}
    # These writes have the rows flushed to tables.
    for _ in range(0 if "--control" in sys.argv else 40):
        insist([("SET", key, bytes(65536)) for key in keys[-64:]])
    lab.create(members=3, coordinators=3, shards=12)
    time.sleep(15)
    assert insist([("EXPIRE", key, 1) for key in keys[:750]]) == {1}
    lab.expect(comes_to(2250), "expired keys leave DBSIZE")
    (rewrite := lambda: insist([("SET", key, "w") for key in keys[750:-64]]))()
    lab.expect(comes_to(2250, *[rewrite] if "--busy" in sys.argv else []), "a key that was written again counts once")
