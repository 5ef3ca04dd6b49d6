#!/usr/bin/env python3
"""Reads are linearizable, and a failure "may delay or refuse a request" but never gives a wrong answer.

Every member is down for 8 s, while 60 clients each have an 8 MiB SET at one gateway, which fills its buffers. Meanwhile 40
default redis-py clients each send one transaction of about 4 KiB there, each one byte longer than the last. They may be refused.
Afterwards each client reads a key that holds "100". It must get that, or an error.

--control leaves the large SETs out. With --pause the only fault is that the gateway stands still for 4 s, which is less
than redis-py's timeout, and the transactions have about 64 KiB.
"""

import os
import signal
import subprocess
import sys
import threading
import time

import redis
from harness import MIB, Lab, Link

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    url = lab.json("endpoint", "db")["url"]
    clients = [redis.RedisCluster.from_url(url) for _ in range(40)]
    clients[0].set("{a}balance", 100)
    assert all(client.get("{a}balance") == b"100" for client in clients)
    node, outcomes = clients[0].get_node_from_key("{a}"), {}
    size = (65536 if "--pause" in sys.argv else 4096) - 80

    def transact(n):
        try:
            outcomes[n] = clients[n].pipeline(transaction=True).set("{a}note", "x" * (size + n)).execute()
        except redis.RedisError as error:
            outcomes[n] = str(error)[:60]

    def transactions():
        threads = [threading.Thread(target=transact, args=[n]) for n in range(len(clients))]
        [thread.start() for thread in threads]
        return threads

    if "--pause" in sys.argv:
        host = next(
            path.parts[-3]
            for path in lab.home.glob("hosts/*/gateway/served.json")
            if str(node.port) in path.read_text()
        )
        lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
        [pid] = [
            int(line.split()[0]) for line in lines if "internal gateway" in line and f"{lab.home}/hosts/{host}/" in line
        ]
        os.kill(pid, signal.SIGCONT if "--control" in sys.argv else signal.SIGSTOP)
        threads = transactions()
        time.sleep(4)
        os.kill(pid, signal.SIGCONT)
    else:
        password = lab.json("endpoint", "db")["url"].split(":")[2].split("@")[0]
        loaders = [Link((node.host, node.port), password, 60) for _ in range(0 if "--control" in sys.argv else 60)]
        lab.ebb("chaos", "down", *lab.members())
        for loader in loaders:
            threading.Thread(target=loader.call, args=["SET", "{a}large", b"x" * (8 * MIB)], daemon=True).start()
        time.sleep(3.5)
        threads = transactions()
        time.sleep(4.5)
        lab.ebb("chaos", "heal")
    [thread.join() for thread in threads]
    lab.say(f"the transactions got {set(map(str, outcomes.values()))}")
    lab.converges(40)
    time.sleep(5)
    reads = [client.get("{a}balance") for client in clients]
    wrong = [n for n, value in enumerate(reads) if value != b"100"]
    for n in wrong[:1]:
        client = clients[n]
        lab.say(
            f"client {n} goes on: SET gives {client.set('{a}new', 1)!r}, GETDEL {client.getdel('{a}balance')!r}, GET of a missing key {client.get('{a}none')!r}"
        )
    lab.figure = f"{len(wrong)} of {len(clients)} clients read {set(reads) - {b'100'} or 'another value'} from a key that holds 100: {wrong}"
    lab.expect(not wrong, "every read gives the key's value")
