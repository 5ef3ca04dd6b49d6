#!/usr/bin/env python3
"""A healthy, lightly loaded cluster refuses no write (docs/clients.md, Overload).

Default redis-py sends one pipeline of 3,000 `GETEX`s of 6 KB values with one hash tag, while 16 threads increment keys with that tag.
Syncs take 5 ms. With --control it sends a `GET` pipeline and an `EXPIRE` pipeline instead.
"""

import redis
from harness import *


def count(key):
    while not done.wait(0.1):
        began = time.monotonic()
        try:
            client.incr(key)
        except redis.RedisError as error:
            errors[str(error)] += 1
        waits.append(time.monotonic() - began)


def send(verb, *words):
    pipeline = client.pipeline()
    for n in range(3000):
        pipeline.execute_command(verb, f"{{tenant}}:session:{n}", *words)
    errors.update(str(it) for it in pipeline.execute(raise_on_error=False) if isinstance(it, Exception))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
    done, errors, waits = threading.Event(), collections.Counter(), [0]
    send("SET", "x" * 6000)
    lab.ebb("chaos", "slow", *lab.members(), "--disk", "5ms")
    for n in range(16):
        threading.Thread(target=count, args=[f"{{tenant}}:count:{n}"], daemon=True).start()
    time.sleep(1)
    began = time.monotonic()
    for command in [["GET"], ["EXPIRE", 999]] if "--control" in sys.argv else [["GETEX", "EX", 999]]:
        send(*command)
    done.set()
    lab.figure = f"it took {time.monotonic() - began:.1f} s, an INCR up to {max(waits):.1f} s; errors {dict(errors)}"
    lab.expect(not errors, "no call fails")
