#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""`DBSIZE` must not count the keys in which the first release kept the `proxy` user's receipts, which `SCAN` hides.

The script writes such keys itself, as an upgraded cluster has them. With --control it writes none.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 10)
    link.call("AUTH", "proxy", url.password)
    keys = [b"mine"]
    if "--control" not in sys.argv:
        keys += [b"\0\xffebb-receipt\x01{\0\0}" + lane.to_bytes(4, "big") for lane in range(1, 51)]
    lab.expect(all(link.call("SET", key, "v") == "OK" for key in keys), "the keys are written")
    count = link.call("DBSIZE")
    lab.expect(count == 1, "DBSIZE counts the user's one key")
    lab.figure = f"DBSIZE is {count}"
