#!/usr/bin/env python3
"""A write in ONCE takes effect once, though a default client times out and sends it again (docs/clients.md).

Nothing fails. Default blocking redis-py sends a pipeline of two commands, an INCR of a new key and a SET of 8 MB, over a
link of 8 Mbit/s. THREADS clients do so at once, and RATE sets the link. --control leaves the link wide. Needs a network namespace of its own.
"""

import redis
from harness import *
from tokens import once

THREADS, RATE = int(os.environ.get("THREADS", "1")), os.environ.get("RATE", "8mbit")
VALUE = b"x" * int(os.environ.get("SIZE", "8000000"))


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


def send(number):
    try:
        pipeline = client.pipeline().execute_command(*once("INCR", f"{{a}}uploads:{number}"))
        outcomes[number] = pipeline.set(f"{{a}}file:{number}", VALUE).execute()
    except redis.RedisError as error:
        outcomes[number] = str(error)[-60:]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url, outcomes = lab.json("endpoint", "db")["url"], ["no answer yet"] * THREADS
    client = redis.RedisCluster.from_url(url)
    if "--control" not in sys.argv:
        narrow(client.get_node_from_key("{a}").port, RATE)
    threads = [threading.Thread(target=send, args=(number,), daemon=True) for number in range(THREADS)]
    [thread.start() for thread in threads]
    lab.until(lambda: not any(thread.is_alive() for thread in threads), 16)
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)
    lab.until(lambda: not any(thread.is_alive() for thread in threads), 10)
    runs = [int(client.get(f"{{a}}uploads:{number}") or 0) for number in range(THREADS)]
    lab.figure = f"the callers got {outcomes}, and their INCRs had run {runs} times"
    lab.expect(max(runs) <= 1, "each INCR took effect at most once")
