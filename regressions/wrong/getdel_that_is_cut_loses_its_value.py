#!/usr/bin/env python3
"""A `GETDEL` with a token delivers its value though its reply is lost, and one without delivers it at most once (docs/clients.md).

A client's connection is reset after its `GETDEL` has run, and before it has read the reply. It sends that again. With --control it reads the reply.
"""

from harness import *
from watchers import Watchers, end


def take(*command):
    assert watchers.client.call("SET", "job", "work") == "OK"
    (link := watchers.connect()).send([command])
    assert lab.until(lambda: watchers.client.call("GET", "job") is None, 10)
    if "--control" in sys.argv:
        return link.read()
    end(link, by_reset=True)
    return watchers.connect().call(*command)


with Lab() as lab:
    watchers = Watchers(lab)
    plain, with_token = take("GETDEL", "job"), take("ONCE", "job", "token", "GETDEL", "job")
    lab.figure = f"with a token it got {with_token}, and with none {plain}"
    lab.expect(with_token == b"work", "the token delivers the value")
    lab.expect(plain == (b"work" if "--control" in sys.argv else None), "a plain resend is a new command")
