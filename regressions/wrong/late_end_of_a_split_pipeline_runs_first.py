#!/usr/bin/env python3
"""A pipeline keeps each key's order in a hand-over (docs/guarantees.md).

Raw sockets stand for three threads of one redis-py. The start of a pipeline gets MOVED, and a third thread's equal call uses its
ticket. 62 s later the pipeline's end is sent over a connection to the successor that was open all along, and the start is
then resent. With --control that happens after 2 s.
"""

# Expected to fail: a pool's used ticket is kept for a minute.
from streams import *


def connect(port: int) -> Link:
    link = Link(("127.0.0.1", port), Client(streams.url).password, 20)
    link.send([("CLIENT", "SETINFO", "LIB-NAME", "redis-py"), ("CLIENT", "SETINFO", "LIB-VER", "8.2.1")])
    assert [link.read(), link.read()] == ["OK", "OK"]
    return link


with Lab() as lab:
    streams = Streams(lab)
    old, taken = (connect(streams.ports[host]) for host in (streams.host, streams.standby))
    assert old.call("SET", "key", "start") == "OK"
    threading.Thread(target=lab.ebb, args=("maintenance", streams.host, "--for", "10m")).start()
    moved = lab.until(lambda: (reply := old.call("SET", "key", "start")).startswith("MOVED") and reply, 20, 0.02)
    third = connect(int(moved.rpartition(":")[2]))
    assert third.call("SET", "key", "start") == "OK"
    time.sleep(2 if "--control" in sys.argv else 62)
    taken.send([("SET", "key", "end"), ("GET", "key")])
    end = [taken.read(), taken.read()]
    start = third.call("SET", "key", "start")
    lab.figure = f"the end got {end}, and then the start got {start}"
    lab.expect(not end[0] == start == "OK", "the start doesn't run behind the end")
