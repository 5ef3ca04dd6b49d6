#!/usr/bin/env python3
"""If a gateway sees redis-py give up a connection before reading its replies, equal writes get `UNCERTAIN` (docs/clients.md).

Default redis-py, as `proxy`, pipelines `DEL a b` and `SET a new`, and its connection is reset at the reply. With --control both
keys share a slot.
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


def cut(is_reply):
    if is_reply and armed:
        time.sleep(0.1)
        return armed.pop()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, armed, undone = Client(lab.json("endpoint", "db")["url"]), [], 0
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=[server, seed.seed, cut], daemon=True).start()
    client = redis.Redis(*server.getsockname(), username="proxy", password=seed.password)
    for n in range(20):
        a, b = (f"{'{tag}' * ('--control' in sys.argv)}{name}:{n}" for name in "ab")
        client.set(a, "old")
        armed.append(True)
        replies = client.pipeline(False).delete(a, b).set(a, "new").execute(False)
        undone += client.get(a) != b"new"
    lab.say(replies)
    lab.figure = f"{undone} of 20 DELs ran again, and deleted the SET behind them"
    lab.expect(not undone, "no write runs twice")
