#!/usr/bin/env python3
"""A connection that is older than a freeze starts nothing more, even at its gateway's successor (docs/guarantees.md).

A gateway freezes, and its client writes elsewhere. An earlier write arrives only after the gateway has woken and has been upgraded.
With --control nothing freezes, and the connection's writes must go on.
"""

from harness import *
from rebuilds import as_library, gateways, pid_of, rebuild

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, control = lab.json("endpoint", "db")["url"], "--control" in sys.argv
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    time.sleep(3)
    own, standby, _ = gateways(lab)
    link, predecessor = as_library(lab, own), pid_of(lab, own)
    assert link.call("SET", "key", 0) == "OK"
    if not control:
        os.kill(predecessor, signal.SIGSTOP)
        time.sleep(6)
        assert as_library(lab, standby).call("SET", "key", 2) == "OK"
        os.kill(predecessor, signal.SIGCONT)
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    assert lab.until(lambda: not os.path.exists(f"/proc/{predecessor}/exe"), 60)
    reply = link.call("SET", "key", 1)
    [value] = Client(lab.url).insist([("GET", "key")], time.monotonic() + 20)
    lab.figure = f"the earlier write got {reply}, and the key is {value}"
    lab.expect(value == (b"1" if control else b"2"), "the key has its later value")
