#!/usr/bin/env python3
"""A live gateway never makes a client send a write again.

Default redis-py logs in as `proxy` through a load balancer, and sends an INCR and 20,000 SETs. Its link stands still for 3.5 s between two of them, and
its gateway's host enters maintenance just then. With --control the link doesn't stand still.
"""

import contextlib

import redis
from harness import *
from rebuilds import folder_of, gateways

HEAD_END, sealed = b"key:100\r\n$1\r\nx\r\n", threading.Event()


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            head, end, rest = data.partition(HEAD_END)
            sink.sendall(head + end)
            if end and not sealed.is_set():
                sealed.set()
                threading.Thread(target=lab.ebb, args=["maintenance", host, "--for", "10m"]).start()
                time.sleep(3.5 * ("--control" not in sys.argv))
            sink.sendall(rest)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def balance():
    while True:
        pair = server.accept()[0], socket.create_connection(other if sealed.is_set() else own)
        [threading.Thread(target=carry, args=ends, daemon=True).start() for ends in (pair, pair[::-1])]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=10)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(gateways(lab)) == 5, 20)
    time.sleep(3)
    (own, other, *_), server = gateways(lab), socket.create_server(("127.0.0.1", 0))
    host = folder_of(lab, own).parent.name
    threading.Thread(target=balance, daemon=True).start()
    pipeline = redis.Redis(*server.getsockname(), username="proxy", password=Client(lab.url).password).pipeline(False)
    pipeline.incr("count")
    for n in range(20_000):
        pipeline.set(f"key:{n}", "x")
    refused = sum(isinstance(reply, Exception) for reply in pipeline.execute(False))
    count = int(Client(lab.url, 10).call("GET", "count"))
    lab.figure = f"the INCR ran {count} times, and {refused} writes were refused"
    lab.expect(count == 1, "it runs once")
