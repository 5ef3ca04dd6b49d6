#!/usr/bin/env python3
"""`EXEC` doesn't run if a `WATCH` of its slot has failed (docs/clients.md#watch).

A `WATCH` gets `MOVED` from a gateway in maintenance. Its client takes no notice, and sends its transaction on that connection once the
maintenance is over and another client has changed the key. With --control the `WATCH` comes before the maintenance.
"""

from rebuilds import as_library
from streams import *

with Lab() as lab:
    streams, control = Streams(lab), "--control" in sys.argv
    lab.url, gateway = streams.url, ("127.0.0.1", streams.ports[streams.host])
    other = Client(lab.url, 10)
    assert other.call("SET", "balance", 100) == "OK"
    if not control:
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    link = as_library(lab, gateway, "node-redis")
    watched = link.call("WATCH", "balance")
    lab.ebb("maintenance", streams.host, "--for", "0s")
    assert watched.startswith("OK" if control else "MOVED"), watched
    assert lab.until(lambda: link.call("GET", "balance") == b"100", 20)
    assert other.insist([("SET", "balance", 150)], time.monotonic() + 20) == ["OK"]
    link.send([("MULTI",), ("SET", "balance", 90), ("EXEC",)])
    lab.figure = f"WATCH got {watched}, and EXEC {[link.read() for _ in range(3)][-1]}"
    lab.expect(other.call("GET", "balance") == b"150", "the other client's write stands")
