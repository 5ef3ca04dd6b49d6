#!/usr/bin/env python3
# Expected to fail
"""A value that `GETDEL` deletes reaches a client.

A client's connection is reset after its `GETDEL` has run, and before it has read the reply. It sends that again. With --control it has a token.
"""

from harness import *
from watchers import Watchers, end

COMMAND = ("ONCE", "job", "token") * ("--control" in sys.argv) + ("GETDEL", "job")

with Lab() as lab:
    watchers = Watchers(lab)
    assert watchers.client.call("SET", "job", "work") == "OK"
    (link := watchers.connect()).send([COMMAND])
    assert lab.until(lambda: watchers.client.call("GET", "job") is None, 10)
    end(link, by_reset=True)
    reply = watchers.connect().call(*COMMAND)
    lab.figure = f"the second try got {reply}"
    lab.expect(reply == b"work", "the value is delivered")
