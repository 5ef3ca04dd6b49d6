#!/usr/bin/env python3
"""If a gateway sees redis-py give up a connection before reading its replies, equal writes get `UNCERTAIN` (docs/clients.md).

Default redis-py sends an INCR and 1,000 SETs through a proxy, which resets both connections at the first reply. No link stalls.
--control sends 5 SETs.
"""

import select
import struct

import redis
from harness import *


def relay():
    while True:
        with server.accept()[0] as near, socket.create_connection(seed.seed) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 20):
                if side is far and cut.is_set():
                    cut.clear()
                    for each in near, far:
                        each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    break
                (far if side is near else near).sendall(data)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, cut, doubled = Client(lab.json("endpoint", "db")["url"]), threading.Event(), 0
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, daemon=True).start()
    client = redis.Redis(*server.getsockname(), username="proxy", password=seed.password)
    for key in map("key:{}".format, range(200)):
        client.ping()
        pipeline = client.pipeline(False).incr(key)
        for n in range(5 if "--control" in sys.argv else 1000):
            pipeline.set(f"{key}:{n}", "x")
        cut.set()
        pipeline.execute(False)
        doubled += client.get(key) == b"2"
    lab.figure = f"{doubled} of 200 INCRs ran twice"
    lab.expect(not doubled, "no write runs twice")
