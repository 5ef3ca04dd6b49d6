#!/usr/bin/env python3
"""A write in ONCE takes effect once, though a default client times out and sends it again (docs/clients.md).

Nothing fails. Ten tasks of a default asyncio redis-py client each take a value of 1 MB with GETDEL, over a link of 10 Mbit/s.
Each must get its value or an error. --control leaves the link wide. Needs a network namespace of its own.
"""

import asyncio

import redis
import redis.asyncio
from harness import *
from tokens import once

KEYS, VALUE = [f"{{a}}job:{n}" for n in range(10)], b"x" * 1_000_000


def narrow(port, rate):
    """Limits what this port sends to clients, in the script's own network namespace. Nothing else is slowed."""
    for command in [
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500",
        "tc qdisc add dev lo parent 1:1 pfifo limit 1000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


async def take(url):
    async with redis.asyncio.RedisCluster.from_url(url) as client:
        return await asyncio.gather(
            *(client.execute_command(*once("GETDEL", key)) for key in KEYS), return_exceptions=True
        )


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    client = redis.RedisCluster.from_url(url)
    assert all(client.set(key, VALUE) for key in KEYS)
    if "--control" not in sys.argv:
        narrow(client.get_node_from_key("{a}").port, "10mbit")
    answers = asyncio.run(take(url))
    lab.figure = f"{answers.count(None)} of {len(KEYS)} were told that there is no such key, and {client.exists(*KEYS)} keys are left"
    lab.expect(None not in answers, "each caller gets its value or an error")
