#!/usr/bin/env python3
"""`DBSIZE` counts every shard, or gives an error.

It is asked for again and again, at a gateway that has never counted, from the deletion of every pod until they are back.
--control deletes none.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    url, keys = urllib.parse.urlparse(lab.url), [f"key:{n}" for n in range(1200)]
    assert set(Client(lab.url).insist([("SET", key, "v") for key in keys], time.monotonic() + 20)) == {"OK"}
    link, replies = Link((url.hostname, url.port), url.password, 10), []
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "--all")
    end = time.monotonic() + 5
    while time.monotonic() < end:
        replies.append(link.call("DBSIZE"))
    lab.converges(30)
    counts = {reply for reply in replies if isinstance(reply, int)} | {link.call("DBSIZE")}
    errors = [str(reply) for reply in replies if not isinstance(reply, int)]
    lab.figure = f"counts of {len(keys)} keys: {counts}, and {len(errors)} errors"
    lab.expect(all(abs(count - len(keys)) <= 60 for count in counts), "no count lacks a shard")
    lab.expect(all("UNCERTAIN not run" in error for error in errors), "an error says to try again")
