#!/usr/bin/env python3
"""If a gateway sees redis-py or go-redis give up a connection before reading its replies, equal writes get `UNCERTAIN` (docs/clients.md).

A client gives one of those names, but has none of the tested versions' habits. It sends a pipeline in three parts, a second apart, gives up in the middle
of the last, and sends all again. The pipeline begins with an INCR, and a DEL across slots. With --control it is sent once, whole.
"""

from harness import *
from watchers import end

FILLER = [("SET", f"key:{n}", "x") for n in range(50)]


def connect(library):
    link = Link(client.seed, client.password, 10)
    link.call("AUTH", "proxy", client.password)
    link.send([("CLIENT", "MAINT_NOTIFICATIONS", "ON"), ("CLIENT", "SETINFO", "LIB-NAME", library)])
    link.read(), link.read()
    return link


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    client, seen = Client(lab.json("endpoint", "db")["url"], 10), {}
    for library in "redis-py", "go-redis":
        head = [("INCR", library), ("DEL", "a", "b"), *FILLER]
        assert client.call("SET", "a", "old") == "OK"
        (link := connect(library)).send(head)
        assert lab.until(lambda: client.call("GET", "a") is None, 10)
        client.call("SET", "a", "new")
        if "--control" not in sys.argv:
            time.sleep(1)
            link.send(FILLER)
            time.sleep(1)
            link.socket.sendall(b"*3\r\n$3\r\nSE")
            link.socket.recv(1 << 16)
            end(link)
            time.sleep(0.5)
            (link := connect(library)).send(head + 2 * FILLER)
            [link.read() for _ in head + 2 * FILLER]
        seen[library] = [client.call("GET", key) for key in (library, "a")]
        lab.expect(seen[library] == [b"1", b"new"], f"each of {library}'s writes runs once")
    lab.figure = f"the counter and the key are {seen}"
