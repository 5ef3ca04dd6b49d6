#!/usr/bin/env python3
"""Each write takes effect once. docs/clients.md asks for retries to be off only with a timeout below the gateway's 4.5 s.

An asyncio client of redis-py 7 or older (put it on $PYTHONPATH) has socket_timeout=5, which is version 8's default. It sends one pipeline of
300,000 INCRs of different keys (9.6 MB) over a 10 Mbit/s link. No key may pass 1. --control sets no timeout. Needs a network namespace of its own.
"""

import asyncio

import redis
import redis.asyncio
from harness import *


def narrow(port, rate):
    """Limits what clients send to this port, in the script's own network namespace. Nothing else is slowed."""
    for command in [
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500",
        "tc qdisc add dev lo parent 1:1 pfifo limit 1000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


async def send(url):
    client = redis.asyncio.RedisCluster.from_url(url, **({} if "--control" in sys.argv else {"socket_timeout": 5}))
    pipeline = client.pipeline()
    for key in KEYS:
        pipeline.incr(key)
    try:
        return f"{len(await asyncio.wait_for(pipeline.execute(), 30))} replies"
    except Exception as error:
        return repr(error)


KEYS = [f"{{a}}n:{n:06}" for n in range(300_000)]
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    narrow(redis.RedisCluster.from_url(url).get_node_from_key("{a}").port, "10mbit")
    lab.say(f"the caller got {asyncio.run(send(url))}")
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)
    values = collections.Counter(Client(url, 10).insist([("GET", key) for key in KEYS[::100]], time.monotonic() + 10))
    lab.figure = f"values of every hundredth key: {dict(values)}"
    lab.expect(set(values) <= {None, b"1"}, "no INCR ran twice")
