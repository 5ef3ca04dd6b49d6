#!/usr/bin/env python3
"""With ONCE, "an abort leaves the token unused, and a repeat gets the first reply whatever has changed" (docs/clients.md, Watch).

A client sends WATCH, MULTI, `ONCE key token INCRBY ...` and EXEC, and loses the reply. It repeats all that, while another client writes
the watched key. --control gives the token to the whole transaction instead.
"""

from harness import *

KEY = "balance"
CONTROL = "--control" in sys.argv
WRITES = (
    [("ONCE", KEY, "payment-1"), ("INCRBY", KEY, 100)] if CONTROL else [("ONCE", KEY, "payment-1", "INCRBY", KEY, 100)]
)


def connect():
    link = Link((url.hostname, url.port), url.password, 10)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    return link


def pay(meanwhile):
    link = connect()
    assert link.call("WATCH", KEY) == "OK"
    meanwhile()
    link.send(commands := [("MULTI",), *WRITES, ("EXEC",)])
    assert all(link.read() in ("OK", "QUEUED") for _ in commands[1:])
    return link.read() or "an abort"


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    first = pay(lambda: None)
    second = pay(lambda: connect().call("INCRBY", KEY, 1))
    lab.expect(first == second, "the repeat gets the first reply")
    lab.figure = f"the payment got {first}, its repeat got {second}, and the balance is {connect().call('GET', KEY)}"
