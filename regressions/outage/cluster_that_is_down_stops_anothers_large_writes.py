#!/usr/bin/env python3
"""A gateway serves several clusters, and each may have its part of the budget "whatever the others do, since one of them may be
down" (crates/gateway/src/server/budget.rs). Past the budget, "large requests take turns" (docs/deploy.md, Limits of each port).

The cluster `db` is down, and 48 of its clients each send one transaction of 30 MB. 16 clients of the healthy cluster `other`
keep writing values of 1 MB. None of those writes may fail or wait 10 s. With --control `db` stays up.
"""

from heavy import *

CLIENTS, VALUES, VALUE = int(os.environ.get("CLIENTS", 48)), int(os.environ.get("VALUES", 30)), os.urandom(1_000_000)
SET = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1000000\r\n" + VALUE + b"\r\n"
TRANSACTION = b"*1\r\n$5\r\nMULTI\r\n" + SET * VALUES + b"*1\r\n$4\r\nEXEC\r\n"

with Lab() as lab:
    signal.alarm(240)
    small_cluster(lab)
    lab.create("other", members=3, coordinators=3)
    senders = [proxy(lab, 150) for _ in range(CLIENTS)]
    lab.url = lab.json("endpoint", "other")["url"]
    bystanders = [proxy(lab, 150) for _ in range(16)]
    memory, stop, waits, replies = Memory(lab), threading.Event(), [], collections.Counter()

    def write(number):
        while not stop.wait(0.5):
            began = time.monotonic()
            try:
                reply = kind_of(bystanders[number].call("SET", f"key:{number}", VALUE))
            except OSError as error:
                reply, bystanders[number] = repr(error), proxy(lab, 150)
            waits.append(round(time.monotonic() - began, 1))
            replies[reply] += 1

    def send(number):
        try:
            senders[number].socket.sendall(TRANSACTION)
            [senders[number].read() for _ in range(VALUES + 2)]
        except OSError:
            pass

    writers = together(len(bystanders), write)
    time.sleep(2)
    if not CONTROL:
        lab.ebb("chaos", "down", "db-1", "db-2", "db-3")
    together(CLIENTS, send)
    time.sleep(40)
    stop.set()
    finish(writers)
    lab.ebb("chaos", "heal")
    lab.figure = f"the longest waits were {sorted(waits)[-8:]} s; {dict(replies)}; {memory}"
    lab.expect(max(waits) < 10 and set(replies) == {"done"}, "the healthy cluster's writes go on")
