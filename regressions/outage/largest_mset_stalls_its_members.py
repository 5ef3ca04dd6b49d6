#!/usr/bin/env python3
"""A request within the limits doesn't stall others, or get a member marked down.

One client sends three `MSET`s of 324,000 short pairs, which is the most. Another writes keys of all shards meanwhile, and must get each reply within the 1.8 s that
the least patient client has. With --control each has 1,000 pairs.
"""

from harness import *


def load():
    link = connect()
    for turn in range(3):
        pairs = range(1000 if "--control" in sys.argv else 324_000)
        replies.append(link.call("MSET", *[word for n in pairs for word in (f"{{a}}{turn}:{n}", "x" * 16)]))


def connect():
    link = Link(seed.seed, seed.password, 40)
    assert link.call("AUTH", "proxy", seed.password) == "OK"
    return link


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, replies, longest = Client(lab.json("endpoint", "db")["url"]), [], 0
    other, epochs = connect(), lambda: [shard["epoch"] for shard in lab.json("shards", "db")]
    before = epochs()
    (loader := threading.Thread(target=load, daemon=True)).start()
    while loader.is_alive():
        began = time.monotonic()
        assert other.call("SET", f"key:{began}", 1) == "OK"
        longest = max(longest, time.monotonic() - began)
    lab.figure = f"the other client waited up to {longest:.2f} s"
    lab.expect(replies == ["OK"] * 3 and epochs() == before, "each runs, and no shard fails over")
    lab.expect(longest < 1.8, "the other client is served in time")
