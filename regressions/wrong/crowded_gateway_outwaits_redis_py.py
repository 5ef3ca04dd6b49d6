#!/usr/bin/env python3
"""A live gateway answers before redis-py's timeout, so each write takes effect once through a stall (docs/clients.md).

1,000 connections that name redis-py each send one pipeline of 1,000 INCRs to one gateway, just as one of three members freezes for
10 s. Meanwhile 40 threads of a default redis-py client each send one INCR, of a key of their own, to that gateway. No key may get to 2.
There are up to three rounds. --control has the crowd send nothing.
"""

import resource

import redis
from harness import *

CROWD, DEPTH = int(os.environ.get("CROWD", "1000")), 1000
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))


def pipeline():
    return b"".join(b"*2\r\n$4\r\nINCR\r\n$6\r\nk%05d\r\n" % random.randrange(10**5) for _ in range(DEPTH))


def connect(node, password):
    """With some earlier replies, which open its window."""
    link = Link((node.host, node.port), password, 30)
    greeting = [("CLIENT", "MAINT_NOTIFICATIONS", "ON"), ("CLIENT", "SETINFO", "LIB-NAME", "redis-py")]
    link.send(greeting + [("PING",)] * DEPTH)
    link.file.read(2 * len("+OK\r\n") + DEPTH * len("+PONG\r\n"))
    return link


def increment(client, key, delay, outcomes):
    time.sleep(delay)
    began = time.monotonic()
    try:
        reply = client.incr(key)
    except redis.RedisError as error:
        reply = str(error)[:17]
    outcomes[key] = reply, round(time.monotonic() - began, 1)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url, members = lab.json("endpoint", "db")["url"], lab.members()
    for turn in range(3):
        time.sleep(2)
        client = redis.RedisCluster.from_url(url)
        node = client.get_node_from_key("first")
        keys = [key for n in range(400) if client.get_node_from_key(key := f"count:{turn}:{n}") == node][:40]
        shards = lab.json("shards", "db")
        primary = shards[slot("first") * len(shards) // 16384]["primary"]
        pool = node.redis_connection.connection_pool
        [pool.release(connection) for connection in [pool.get_connection() for _ in keys]]
        crowd = [(connect(node, urllib.parse.urlparse(url).password), pipeline()) for _ in range(CROWD)]
        outcomes = {}
        threads = [
            threading.Thread(target=increment, args=(client, key, n / 200, outcomes)) for n, key in enumerate(keys)
        ]
        lab.ebb("chaos", "freeze", next(name for name in members if name != primary))
        [thread.start() for thread in threads]
        if "--control" not in sys.argv:
            [link.socket.sendall(requests) for link, requests in crowd]
        time.sleep(10)
        lab.ebb("chaos", "heal")
        [thread.join() for thread in threads]
        [(link.file.close(), link.socket.close()) for link, _ in crowd]
        lab.converges(30)
        twice = {key: outcomes[key] for key in keys if int(client.get(key) or 0) > 1}
        lab.say(
            f"replies: {collections.Counter(reply for reply, _ in outcomes.values())}, longest {max(it for _, it in outcomes.values())} s"
        )
        lab.figure = f"round {turn + 1}: {len(twice)} of {len(keys)} lone INCRs ran twice, with replies and seconds {list(twice.values())[:3]}"
        if not lab.expect(not twice, "no INCR runs twice"):
            break
