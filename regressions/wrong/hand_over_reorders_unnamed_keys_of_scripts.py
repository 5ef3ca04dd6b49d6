#!/usr/bin/env python3
"""A client that is moved to another gateway keeps each key's order (docs/guarantees.md), also on keys that `KEYS` doesn't name.

Default redis-py clients are idle through a hand-over. Each then sends a pipeline of two scripts, which name different keys and
set a third to 1 and 2. Its thread stands still between routing the two, for as long as another thread's `GET` takes.
The pipeline may be refused. With --control both scripts name the third key.
"""

import redis
from streams import *

SCRIPT = "return redis.call('SET', ARGV[1], ARGV[2])"


class Interrupted(str):
    """A key that has another thread use its client when its slot is first worked out."""

    def encode(self, *args):
        if client := self.__dict__.pop("client", None):
            (thread := threading.Thread(target=client.get, args=["other"])).start()
            thread.join()
        return str.encode(self, *args)


with Lab() as lab:
    streams = Streams(lab)
    clients, seen = [redis.RedisCluster.from_url(streams.url) for _ in range(6)], collections.Counter()
    for client in clients:
        client.set("other", 1)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(3)
    for number, client in enumerate(clients):
        key = f"{{{number}}}key"
        first, second = [key, key] if "--control" in sys.argv else [f"{key}:a", f"{key}:b"]
        (second := Interrupted(second)).client = client
        pipeline = client.pipeline().execute_command("EVAL", SCRIPT, 1, first, key, 1)
        replies = pipeline.execute_command("EVAL", SCRIPT, 1, second, key, 2).execute(raise_on_error=False)
        [value] = Client(streams.url).insist([("GET", key)], time.monotonic() + 10)
        lab.say(f"the pipeline got {replies}, and the key is {value}")
        is_refused = any(isinstance(reply, Exception) for reply in replies)
        seen["reordered" if value == b"1" and replies[1] == b"OK" else "refused" if is_refused else "in order"] += 1
    lab.figure = f"of {len(clients)} pipelines: {dict(seen)}"
    lab.expect(not seen["reordered"], "each key has the last value that was acknowledged")
