#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""redis-py works in RESP2 too. This is gathered_pipeline_outwaits_its_reader.py with protocol=2: 24 blocking clients each
send a pipeline of 2 MB, and share 50 Mbit/s. The cluster is healthy, and each pipeline must run once.

--control uses RESP3. Needs a network namespace of its own.
"""

import redis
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


CLIENTS, PAIRS = 24, 500
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    clients, ends = (
        [redis.RedisCluster.from_url(url, protocol=3 if "--control" in sys.argv else 2) for _ in range(CLIENTS)],
        {},
    )

    def send(me, name):
        pipeline = clients[me].pipeline()
        for n in range(PAIRS):
            pipeline.incr(f"{{a}}{name}:{me}").set(f"{{a}}{n}", b"x" * 4000)
        began = time.monotonic()
        try:
            end = "ok" if all(isinstance(reply, int) for reply in pipeline.execute(raise_on_error=False)) else "refused"
        except Exception as error:
            end = repr(error)[:50]
        ends[name, me] = end, round(time.monotonic() - began)

    for me in range(CLIENTS):
        send(me, "warm"), send(me, "warm")
    narrow(clients[0].get_node_from_key("{a}").port, os.environ.get("RATE", "50mbit"))
    users = [threading.Thread(target=send, args=(me, "n"), daemon=True) for me in range(CLIENTS)]
    [user.start() for user in users]
    lab.until(lambda: not any(user.is_alive() for user in users), 40)
    counts = [
        int(count or 0)
        for count in Client(url, 10).insist([("GET", f"{{a}}n:{me}") for me in range(CLIENTS)], time.monotonic() + 10)
    ]
    lab.say(str([(count, *ends.get(("n", me), ["unfinished"])) for me, count in enumerate(counts)]))
    doubled, done = (
        sum(count > PAIRS for count in counts),
        sum(ends.get(("n", me), [0])[0] == "ok" for me in range(CLIENTS)),
    )
    lab.figure = f"{doubled} of {CLIENTS} pipelines ran more than once, and {done} succeeded"
    lab.expect(not doubled and done == CLIENTS, "each pipeline runs once")
