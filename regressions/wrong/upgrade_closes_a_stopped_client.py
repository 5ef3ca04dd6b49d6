#!/usr/bin/env python3
"""In an upgrade no connection closes, which would have a library send its writes again (docs/upgrades.md).

A client sends increments between reads of large values, and reads no reply, as in a debugger. The upgrade must end without it, and each
increment must then be answered. Going back there are 12 more such connections, whose replies have gone to files. With --control nothing is upgraded.
"""

from harness import *
from rebuilds import as_library, gateways, pid_of, rebuild

VALUE = b"x" * 8_000_000


def is_refused(reply):
    return isinstance(reply, Refusal) and reply.startswith("UNCERTAIN")


def stop_through(flags, holders):
    link, key = as_library(lab, own, "redis-py"), f"count{holders}"
    # Small replies open its window.
    [link.call("SET", "written", 1) for _ in range(64)]
    link.send([("GET", "big"), ("INCR", key)] * 30)
    others = [as_library(lab, own, "redis-py") for _ in range(holders)]
    for other in others:
        other.call("SET", "written", 1), other.send([("MGET", *["big"] * 7)])
    time.sleep(35 if holders else 1)
    if "--control" not in sys.argv:
        predecessor = pid_of(lab, own)
        lab.ebb("upgrade", *flags)
        lab.expect(lab.until(lambda: not os.path.exists(f"/proc/{predecessor}/exe"), 80), "its gateway is replaced")
    lab.ebb("wait", "--all", "--timeout", "60s")
    reads, counts = zip(*((link.read(), link.read()) for _ in range(30)))
    ran = [it for it in counts if not (is_refused(it) and "not run" in it)]
    lab.expect(ran == list(range(1, int(link.call("GET", key)) + 1)), f"each of {len(ran)} increments ran once")
    lab.expect(all(it == VALUE or is_refused(it) for it in reads), "each read has its value, or an error")
    replies = [other.read() for other in others]
    lab.expect(all(it == [VALUE] * 7 or is_refused(it) for it in replies), "so has each of the others'")
    lab.expect(all(other.call("ECHO", "next") == b"next" for other in others), "nothing else was sent")
    lab.figure = f"{len(replies) - sum(map(is_refused, replies))} long replies came whole"


with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.until(lambda: len(gateways(lab)) == 3, 20)
    time.sleep(4)
    own = gateways(lab)[0]
    as_library(lab, own).call("SET", "big", VALUE)
    stop_through(["--to", rebuild(lab), "--soak", "1s"], 0)
    stop_through(["--rollback"], 12)
