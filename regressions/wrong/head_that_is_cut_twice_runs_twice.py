#!/usr/bin/env python3
# Expected to fail
"""A gateway that sees redis-py give a connection up answers `UNCERTAIN` to its equal writes for 15 s (docs/client-details.md).

A proxy passes on a pool's twelve INCRs one at a time, and the pool gives the connection up amid a thirteenth command. The resend
is cut in the same places, so both look like calls that were awaited one by one. With --control the resend comes whole.
"""

from harness import *
from rebuilds import as_library
from watchers import end

HEAD = [("INCR", f"count:{number}") for number in range(12)]


def send(parts):
    link = as_library(lab, client.seed, "redis-py")
    assert link.call("AUTH", "proxy", client.password) == "OK"
    for part in parts:
        link.send(part)
        [link.read() for _ in part]
    return link


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    client, apart = Client(lab.url, 10), [[it] for it in HEAD]
    first = send(apart)
    first.socket.sendall(b"*2\r\n$4\r\nIN")
    time.sleep(1)
    end(first, by_reset=True)
    time.sleep(1)
    send([[*HEAD, ("INCR", "last")]] if "--control" in sys.argv else apart)
    counts = [int(client.call("GET", key)) for _, key in HEAD]
    lab.figure = f"the INCRs ran {counts} times"
    lab.expect(set(counts) == {1}, "each INCR took effect once")
