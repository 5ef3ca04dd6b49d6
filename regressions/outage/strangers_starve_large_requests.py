#!/usr/bin/env python3
"""A crowd that hasn't logged in delays only itself.

3,000 connections with no password each send most of a 160 kB command to the endpoint of the cluster `other`, and then one
more byte every half second. A client of `db` that is logged in writes values of 20 kB. Each of its writes must be answered
within 10 s. It needs a hard limit of 8,192 open files. `--control` has the crowd send only 1 kB each.
"""

from crowds import *

CROWD, LIMIT = 3000, 10
BODY = b"*10\r\n" + (b"$16384\r\n" + b"x" * 16384 + b"\r\n") * 9 + b"$16384\r\n" + b"x" * 15000
BODY = BODY[:1000] if CONTROL else BODY
limit_open_files(max(8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    lab.create("other", members=5)
    client = Link(Client(lab.url).seed, password(lab), 70)
    assert client.call("AUTH", "proxy", password(lab)) == "OK"
    target, source, unsent = Client(lab.json("endpoint", "other")["url"]).seed, own_ip(), {}

    def push(link):
        try:
            unsent[link] = unsent[link][link.send(unsent[link] or b"x") :]
        except OSError:
            pass

    for _ in range(CROWD):
        link = socket.create_connection(target, source_address=(source, 0))
        link.setblocking(False)
        unsent[link] = memoryview(BODY)
        push(link)
    trickle = Repeat(lambda: [push(link) for link in unsent], 0.5)
    time.sleep(3)

    longest, until = 0, time.monotonic() + 10
    while time.monotonic() < until:
        began = time.monotonic()
        try:
            reply = client.call("SET", "document", b"v" * 20000)
        except OSError as error:
            reply = repr(error)
        longest = max(longest, time.monotonic() - began)
        if reply != "OK":
            break
        time.sleep(0.1)
    finish(trickle)
    for link in unsent:
        link.close()
    lab.expect(
        reply == "OK" and longest < LIMIT, f"each write of 20 kB is answered within {LIMIT} s (the last: {reply})"
    )
    lab.figure = f"the slowest write of 20 kB took {longest:.1f} s"
