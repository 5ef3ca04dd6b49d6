#!/usr/bin/env python3
"""A repeat of a transaction with `ONCE` gets the first reply or an error. It is never told that it aborted, which says that its token is unused.

The transaction runs. Its repeat's `WATCH` then meets a stall of the members, which is over before `MULTI`. --control has no stall.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 40)
    assert [link.call("AUTH", "proxy", url.password), link.call("CLIENT", "NO-TIMEOUT", "OFF")] == ["OK", "OK"]
    pids = [pod["pid"] for name, pod in lab.get("pods").items() if name.startswith("db-")]

    def pay():
        link.send([("MULTI",), ("ONCE", "balance", "payment-7"), ("DECRBY", "balance", 10), ("EXEC",)])
        replies = [link.read() for _ in range(3)]
        assert replies == ["OK", "QUEUED", "QUEUED"], replies
        return link.file.readline() and "aborted" if link.file.peek(3).startswith(b"*-1") else link.read()

    assert [link.call("SET", "balance", 100), link.call("WATCH", "balance")] == ["OK", "OK"]
    first = pay()
    stalled = [] if "--control" in sys.argv else pids
    try:
        for pid in stalled:
            os.kill(pid, signal.SIGSTOP)
        lab.say(f"the repeat's WATCH gets: {link.call('WATCH', 'balance')}")
    finally:
        for pid in stalled:
            os.kill(pid, signal.SIGCONT)
    lab.ebb("wait", "db", "--timeout", "40s")
    assert lab.until(lambda: link.call("GET", "balance") == b"90", 10)
    repeat = pay()
    lab.figure = f"the first reply is {first}, the repeat's {repeat}, and the balance {link.call('GET', 'balance')}"
    lab.expect(
        first == ["OK", 90] and (repeat == first or isinstance(repeat, Refusal)), "the repeat isn't called aborted"
    )
