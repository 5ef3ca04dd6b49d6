#!/usr/bin/env python3
"""Writes that redis-rs doesn't await keep their order in a hand-over, also if its standby has restarted since it connected.

That is usual in a rolling maintenance. --control restarts nothing. Needs `cargo build --example busy_client`.
"""

from streams import *

with Lab() as lab:
    streams = Streams(lab)
    streams.start()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", f"{streams.standby}/gateway")
    time.sleep(3)
    streams.await_gateways()
    streams.hand_over()
