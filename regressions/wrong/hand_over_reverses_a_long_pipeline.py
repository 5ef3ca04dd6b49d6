#!/usr/bin/env python3
# Expected to fail
"""Two threads share one default redis-py RedisCluster. One sends lone GETs. The other executes one pipeline that SETs a key to 600,000
rising numbers, which takes seconds to prepare. Meanwhile its gateway's host enters maintenance.

A pipeline keeps each key's order, so a third client must never see the key go back. With --control there is no maintenance.
"""

import redis
from streams import *

COUNT = 600_000

with Lab() as lab:
    streams = Streams(lab)
    client, observer = redis.RedisCluster.from_url(streams.url), Client(streams.url)
    pipeline, seen = client.pipeline(), [0]
    for number in range(1, COUNT + 1):
        pipeline.set("key", number)

    def lone():
        while True:
            client.get("other")

    threading.Thread(target=lone, daemon=True).start()
    time.sleep(1)
    (sender := threading.Thread(target=pipeline.execute, daemon=True)).start()
    lab.say("the pipeline is being prepared")
    if "--control" not in sys.argv:
        lab.ebb("maintenance", streams.host, "--for", "10m")

    def has_ended():
        [value] = observer.insist([("GET", "key")], time.monotonic() + 5)
        if isinstance(value, bytes):
            seen.append(int(value))
            if len(seen) == 2:
                lab.say(f"the first value seen is {value}")
        return seen[-1] < max(seen) or seen[-1] == COUNT and not sender.is_alive()

    lab.until(has_ended, 70, 0.05)
    lab.figure = f"the key reached {max(seen)}, and was then read as {seen[-1]}"
    lab.expect(seen == sorted(seen), "the key never goes back")
    threading.excepthook = lambda _: None
