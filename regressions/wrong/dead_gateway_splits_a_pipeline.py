#!/usr/bin/env python3
"""If a gateway dies, each write of a pipeline that is being routed still counts once, and `MULTI` keeps their order (docs/clients.md).

A pipeline and a transaction of default redis-py each stand still between two writes of a key, while another thread of their client goes on
reading. The library sends the pipeline's end to the next gateway first. With --control the gateway doesn't die.
"""

import redis
from streams import *


class Stalling(str):
    """A key that holds up its thread when its slot is first worked out."""

    def encode(self, *args):
        go.wait()
        return str.encode(self, *args)


def send(key):
    pipeline = client.pipeline(transaction=key == "transaction")
    replies[key] = pipeline.incr(key).incr(Stalling(key)).execute()


with Lab() as lab:
    streams, go, replies = Streams(lab), threading.Event(), {}
    client, keys = redis.RedisCluster.from_url(streams.url), ["pipeline", "transaction"]
    [client.set(key, 0) for key in keys]
    senders = [threading.Thread(target=send, args=[key], daemon=True) for key in keys]
    [sender.start() for sender in senders]
    for turn in range(200):
        client.get("other")
        if turn == 10 and "--control" not in sys.argv:
            lab.ebb("chaos", "down", streams.host)
        time.sleep(0.05)
    go.set()
    [sender.join(20) for sender in senders]
    values = Client(streams.url).insist([("GET", key) for key in keys], time.monotonic() + 10)
    lab.figure = f"the replies were {replies}, and the keys are {values}"
    lab.expect(sorted(replies["pipeline"]) == [1, 2] and values == [b"2", b"2"], "each write counts once")
    lab.expect(replies["transaction"] == [1, 2], "the transaction keeps its order")
