#!/usr/bin/env python3
"""Writes that redis-rs doesn't await keep their order in a hand-over, also back to the gateway that `ebb rebalance` took them from.

--control connects the clients after the rebalance. Needs `cargo build --example busy_client`.
"""

from streams import *

with Lab() as lab:
    streams = Streams(lab)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    if "--control" not in sys.argv:
        streams.start()
    lab.ebb("maintenance", streams.host, "--for", "0s")
    streams.await_gateways()
    lab.ebb("rebalance", "db")
    time.sleep(8)
    if "--control" in sys.argv:
        streams.start()
    streams.hand_over()
