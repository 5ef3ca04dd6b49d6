#!/usr/bin/env python3
"""A client of one cluster can't freeze the gateway that other clusters share.

Six connections that are logged in to `other` each send one `CONFIG GET` with three long patterns, which is 24 MiB and within
the limit of a command. A client of `db` at the same endpoint sends `GET`s meanwhile, and each must be answered within 4.5 s.
`--control` sends patterns of the same length that fail at their first byte.
"""

from crowds import *

PATTERN = (b"zz" if CONTROL else b"*[") + b"z" * (8 * MIB - 2)
COMMAND = b"*5\r\n$6\r\nCONFIG\r\n$3\r\nGET\r\n" + (b"$%d\r\n%s\r\n" % (len(PATTERN), PATTERN)) * 3

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    lab.create("other", members=5)
    reader, waits = Link(Client(lab.url).seed, password(lab), 100), []
    assert reader.call("AUTH", "proxy", password(lab)) == "OK"

    def read():
        began = time.monotonic()
        reader.call("GET", "k")
        return not waits.append(time.monotonic() - began)

    reading, other = Repeat(read, 0.05), Client(lab.json("endpoint", "other")["url"])
    links = [Link(other.seed, other.password, 100) for _ in range(6)]
    for part in (COMMAND[:-2], COMMAND[-2:]):
        for link in links:
            link.socket.sendall(part)
        time.sleep(0.5)
    lab.say(f"CONFIG GET gave {[link.read() for link in links]}")
    finish(reading)
    lab.expect(max(waits) < 4.5, "every GET on db is answered within 4.5 s")
    lab.figure = f"the slowest GET on the other cluster took {max(waits):.1f} s"
