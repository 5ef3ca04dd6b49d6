#!/usr/bin/env python3
"""A client that reads nothing doesn't harm the others for good (docs/deploy.md).

One process with 12 redis-py connections has written a key on each, asks on each for 56 MB by MGET, and is stopped before it reads,
as in a debugger. 40 s later another client of that gateway must be able to read a value of 100 KB, and to send a pipeline of 30 MB.
The first must get its replies whole when it goes on. With --control the first process never wrote.
"""

import redis
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    other = redis.RedisCluster.from_url(url)
    other.set("{a}big", b"x" * 8_000_000), other.set("{a}mid", b"y" * 100_000)
    lab.children.append(
        subprocess.Popen(
            [
                sys.executable,
                "-c",
                f"""
import os, signal, time, redis
client = redis.RedisCluster.from_url({url!r})
pool = client.get_node_from_key("{{a}}").redis_connection.connection_pool
connections = [pool.get_connection() for _ in range(12)]
for connection in connections:
    if {"--control" not in sys.argv}:
        connection.send_command("SET", "{{a}}k", 1), connection.read_response()
    connection.send_command("MGET", *["{{a}}big"] * 7)
os.kill(os.getpid(), signal.SIGSTOP)
whole = 0
for connection in connections:
    try:
        assert connection.read_response() == [b"x" * 8_000_000] * 7
        whole += 1
    except redis.ResponseError as error:
        assert "UNCERTAIN" in str(error)
    connection.send_command("ECHO", "next")
    assert connection.read_response() == b"next"
assert whole >= 5
""",
            ]
        )
    )
    time.sleep(40)
    got = collections.Counter()
    for _ in range(20):
        try:
            got[len(other.get("{a}mid"))] += 1
        except Exception as error:
            got[str(error)] += 1
        time.sleep(0.25)
    pipeline = other.pipeline()
    [pipeline.set(f"{{a}}{n}", b"z" * 50_000) for n in range(600)]
    loaded = collections.Counter(str(reply)[:17] for reply in pipeline.execute(raise_on_error=False))
    lab.figure = f"GETs {dict(got)}, pipeline {dict(loaded)}"
    lab.expect(set(got) == {100_000} and set(loaded) == {"True"}, "the other client is served")
    if "--control" not in sys.argv:
        lab.children[0].send_signal(signal.SIGCONT)
        lab.expect(lab.children[0].wait(30) == 0, "the stopped client gets its replies whole")
