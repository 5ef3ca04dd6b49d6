#!/usr/bin/env python3
"""An upgrade closes no connection, and waits for no client that has stopped reading (docs/upgrades.md).

A batch job sends 30 pairs of a large `GET` and an `INCR`, then `QUIT`, and reads nothing until its gateway has been replaced. With --control it sends no `QUIT`.
"""

from harness import *
from rebuilds import gateways, pid_of, rebuild

PAIRS, QUITS = 30, "--control" not in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    time.sleep(3)
    job = Link(own := gateways(lab)[0], Client(lab.url).password, 30)
    assert job.call("SET", "large", b"x" * MIB) == "OK"
    # Small replies open its window, so that the gateway gets as far as the QUIT.
    [job.call("GET", "count") for _ in range(200)]
    job.send([("GET", "large"), ("INCR", "count")] * PAIRS + [("QUIT",)] * QUITS)
    time.sleep(2)
    predecessor = pid_of(lab, own)
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    began = time.monotonic()
    lab.expect(lab.until(lambda: not os.path.exists(f"/proc/{predecessor}/exe"), 40), "its gateway is replaced")
    lab.figure = f"the gateway stayed for {time.monotonic() - began:.0f} s"
    counts = [(job.read(), job.read())[1] for _ in range(PAIRS)]
    lab.expect(counts == list(range(1, PAIRS + 1)), "each increment is answered")
    lab.expect(not QUITS or job.file.read() == b"+OK\r\n", "the connection ends after the reply to QUIT")
