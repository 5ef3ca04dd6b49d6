#!/usr/bin/env python3
"""A healthy cluster takes redis-py's pipelines of under 64 MiB, and slows their senders rather than refuse them.

24 threads of default blocking redis-py each send one pipeline of 40 MB of SETs to one node, over a shared link of 400 Mbit/s.
The cluster writes several times faster than that. --control leaves the link wide. Needs a network namespace of its own.
"""

import redis
from harness import *


def narrow(port, rate):
    """Limits what clients send to this port, in the script's own network namespace. Nothing else is slowed."""
    for command in [
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} burst 1m quantum 60000",
        "tc qdisc add dev lo parent 1:1 pfifo limit 10000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url, value, replies = lab.json("endpoint", "db")["url"], b"x" * 50_000, []
    clients = [redis.RedisCluster.from_url(url) for _ in range(24)]
    if "--control" not in sys.argv:
        narrow(clients[0].get_node_from_key("{a}").port, "400mbit")

    def send(client):
        pipeline = client.pipeline()
        for n in range(800):
            pipeline.set(f"{{a}}{n}", value)
        replies.extend(str(reply)[:60] for reply in pipeline.execute(raise_on_error=False))

    users = [threading.Thread(target=send, args=(client,), daemon=True) for client in clients]
    [user.start() for user in users], [user.join() for user in users]
    lab.figure = str(dict(collections.Counter(replies)))
    lab.expect(replies == ["True"] * 24 * 800, "every SET succeeds")
