#!/usr/bin/env python3
"""If a watcher's gateway dies, or its connection is reset, its `EXEC` aborts or gets `UNCERTAIN not run` at any gateway (docs/clients.md).

A client with no name watches a key, and sends its transaction on a new connection after a fault. That must be refused once, and a
transaction on another slot never. With --control it ends each watch before the fault, so nothing may be refused.
"""

import struct

from streams import *

CONTROL = "--control" in sys.argv


def connect(port):
    def attempt():
        try:
            link = Link(("127.0.0.1", port), password, 20)
            return link.call("AUTH", "proxy", password) == "OK" and link.call("SET", "other", 1) == "OK" and link
        except OSError:
            return None

    return lab.until(attempt, 40)


def is_refused(link, key):
    link.send([("MULTI",), ("SET", key, 1), ("EXEC",)])
    return "left a watch" in str([link.read() for _ in range(3)][-1])


def reset_behind_exec(link):
    lab.ebb("chaos", "freeze", *members)
    if not CONTROL:
        link.send([("MULTI",), ("SET", "reset_behind_exec", 1), ("EXEC",)])
        assert [link.read(), link.read()] == ["OK", "QUEUED"]
        time.sleep(1.5)
    link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.file.close()
    link.socket.close()
    lab.ebb("chaos", "thaw", *members)


def power_cut(link):
    lab.ebb("chaos", "down", *ports)
    lab.ebb("chaos", "heal")
    assert lab.converges(60)
    streams.await_gateways()


def machine_dies(link):
    lab.ebb("chaos", "down", streams.host)
    del ports[streams.host]


with Lab() as lab:
    streams, members = Streams(lab), list(lab.members())
    ports, password = dict(streams.ports), Client(streams.url).password
    for fault in reset_behind_exec, power_cut, machine_dies:
        watcher, key = connect(ports[streams.host]), fault.__name__
        assert watcher.call("WATCH", key) == "OK"
        if CONTROL:
            assert watcher.call("UNWATCH") == "OK"
            time.sleep(4)
        fault(watcher)
        for port, link in [(port, connect(port)) for port in [*ports.values(), Client(streams.url).seed[1]]]:
            seen = [is_refused(link, key), is_refused(link, key), is_refused(connect(port), "other")]
            lab.expect(seen == [not CONTROL, False, False], f"{key}, at port {port}: refusals are {seen}")
    lab.figure = "3 faults, at every gateway"
