#!/usr/bin/env python3
"""If a gateway sees redis-py give up a connection before reading its replies, equal writes get `UNCERTAIN` (docs/clients.md).

Default redis-py sends a transaction of one command with `ONCE` and a plain `INCR`, and its connection is reset at the reply. With
--control neither has a token.
"""

import select
import struct

import redis
from harness import *


def relay(server, address, cut):
    """Resets both sides of a connection once `cut(is_reply)` says so, which it asks before a reply and after a request."""

    def carry(near):
        with near, socket.create_connection(address) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 20):
                if side is near:
                    far.sendall(data)
                if cut(side is far):
                    for each in near, far:
                        each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    far.close()
                    time.sleep(0.05)
                    return
                if side is far:
                    near.sendall(data)

    while True:
        threading.Thread(target=carry, args=[server.accept()[0]], daemon=True).start()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, armed, doubled = Client(lab.json("endpoint", "db")["url"]), [], 0
    server = socket.create_server(("127.0.0.1", 0))
    cut = lambda is_reply: is_reply and armed and (time.sleep(0.2) or armed.pop())
    threading.Thread(target=relay, args=[server, seed.seed, cut], daemon=True).start()
    client = redis.Redis(*server.getsockname(), username="proxy", password=seed.password)
    for n in range(20):
        paid, calls = f"{{{n}}}:paid", f"{{{n}}}:calls"
        client.ping()
        armed.append(True)
        once = [] if "--control" in sys.argv else ["ONCE", paid, "payment-1"]
        try:
            client.pipeline().execute_command(*once, "INCR", paid).incr(calls).execute()
        except redis.ResponseError as error:
            assert "UNCERTAIN" in str(error)
        doubled += client.get(calls) == b"2"
    lab.figure = f"{doubled} of 20 INCRs ran twice"
    lab.expect(not doubled, "no write runs twice")
