#!/usr/bin/env python3
# Expected to fail
"""As `paused_readers_block_large_replies`, but the disk of the gateway's folder has only a few MiB free.

One process with 12 redis-py connections has written a key on each, asks on each for 56 MB, and is stopped before it reads. 45 s later
another client of that gateway must be able to read a value of 100 KB, and to send a pipeline of 30 MB. With --control the disk has room.
"""

import redis
from harness import *

READER = """
import os, signal, sys, redis
client = redis.RedisCluster.from_url(sys.argv[1])
pool = client.get_node_from_key("{a}").redis_connection.connection_pool
for connection in [pool.get_connection() for _ in range(12)]:
    connection.send_command("SET", "{a}k", 1), connection.read_response()
    connection.send_command("MGET", *["{a}big"] * 7)
os.kill(os.getpid(), signal.SIGSTOP)
"""

own_mounts()
with Lab() as lab:
    for zone in "abc":
        size = f"size={1024 if '--control' in sys.argv else 4}m,mode=700"
        lab.mount(lab.home / "hosts" / f"{zone}-1" / "gateway", "-t", "tmpfs", "-o", size, "tmpfs")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    time.sleep(3)
    other = redis.RedisCluster.from_url(url)
    other.set("{a}big", b"x" * 8_000_000), other.set("{a}mid", b"y" * 100_000)
    lab.children.append(subprocess.Popen([sys.executable, "-c", READER, url]))
    time.sleep(45)
    got = collections.Counter()
    for _ in range(20):
        try:
            got[len(other.get("{a}mid"))] += 1
        except Exception as error:
            got[str(error)[:60]] += 1
        time.sleep(0.25)
    pipeline = other.pipeline()
    [pipeline.set(f"{{a}}{n}", b"z" * 50_000) for n in range(600)]
    loaded = collections.Counter(str(reply)[:17] for reply in pipeline.execute(raise_on_error=False))
    lab.show()
    lab.figure = f"GETs {dict(got)}, pipeline {dict(loaded)}"
    lab.expect(set(got) == {100_000} and set(loaded) == {"True"}, "the other client is served")
