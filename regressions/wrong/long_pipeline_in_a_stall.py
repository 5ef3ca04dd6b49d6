#!/usr/bin/env python3
"""With redis-py's default settings, a write takes effect once through a crash (docs/clients.md). No gateway dies.

A gateway must answer, or go on reading, before the library's timeout of 5 s. A caller sends one pipeline of 50,000 SETs
of 200 bytes, each followed by an INCR, while one member of a cluster in three zones crashes and comes back 12 s later.
No counter may be raised more often than the caller asked. Needs the `redis` package. With --control there are
2,000 of each, so that the pipeline fits in the sockets' buffers.
"""

import sys
import threading
import time

import redis
from harness import Lab, free_ports

VALUE = b"v" * 200
ROWS = 2000 if "--control" in sys.argv else 50_000

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    client, watcher, outcome = redis.RedisCluster.from_url(url), redis.RedisCluster.from_url(url), []

    def load():
        pipe = client.pipeline()
        for row in range(ROWS):
            pipe.set(f"{{job}}:row:{row}", VALUE).incr(f"{{job}}:seen:{row}")
        try:
            outcome.append(f"success, with {len(pipe.execute())} replies")
        except redis.RedisError as error:
            outcome.append(f"the error {str(error)[:90]!r}")

    loader = threading.Thread(target=load, daemon=True)
    loader.start()
    lab.until(lambda: watcher.get("{job}:seen:0"), 20, step=0)
    lab.ebb("chaos", "down", "db-2")
    time.sleep(12)
    lab.ebb("chaos", "revive", "db-2")
    lab.converges(40, 3)
    # After a timeout the library sends the whole pipeline again, a command at a time, so its start tells.
    loader.join(20)
    counts = [int(count or 0) for count in watcher.mget([f"{{job}}:seen:{row}" for row in range(2000)])]
    twice = sum(count > 1 for count in counts)
    lab.figure = f"{twice} of the first 2000 INCRs took effect twice; the caller has seen {outcome[0] if outcome else 'no error'}"
    lab.expect(not twice, "no write took effect twice")
