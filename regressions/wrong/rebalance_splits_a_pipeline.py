#!/usr/bin/env python3
"""A pipeline of default redis-py keeps its order, or fails, if `ebb rebalance` begins and ends while it is being routed.

It stands still between SET key 1 and SET key 2, while another thread of its client goes on reading. --control leaves the rebalance out.
"""

import redis
from streams import *


class Stalling(str):
    """A key that holds up its thread when its slot is first worked out."""

    def encode(self, *args):
        go.wait()
        return str.encode(self, *args)


with Lab() as lab:
    streams, go, replies = Streams(lab), threading.Event(), []
    # So that it starts at a gateway from which a rebalance moves it.
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(3)
    client = redis.RedisCluster.from_url(streams.url)
    lab.ebb("maintenance", streams.host, "--for", "0s")
    time.sleep(5)
    client.set("key", 0)
    pipeline = client.pipeline().set("key", 1).set(Stalling("key"), 2)
    (sender := threading.Thread(target=lambda: replies.extend(pipeline.execute(False)), daemon=True)).start()
    for turn in range(200):
        client.get("other")
        if turn == 10 and "--control" not in sys.argv:
            lab.ebb("rebalance", "db")
        time.sleep(0.05)
    go.set()
    sender.join(20)
    [value] = Client(streams.url).insist([("GET", "key")], time.monotonic() + 10)
    lab.figure = f"the pipeline got {list(map(str, replies))}, and the key is {value}"
    lab.expect(replies[1] is True and value == b"2", "the key has its later value")
