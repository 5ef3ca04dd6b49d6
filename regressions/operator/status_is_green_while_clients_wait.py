#!/usr/bin/env python3
"""Promise (docs/monitoring.md, "How clients fare"): `ebb status` flags a cluster whose clients suffer.

First every disk takes 700 ms, while one request in a thousand is a write. Then every member is frozen, so that no request is
answered. The control leaves both faults out, and demands that `status` has nothing to say of slow commands or waiting requests.
"""

import contextlib
import sys
import threading
import time

from harness import Client, Lab

CONTROL = "--control" in sys.argv
MEMBERS = ["db-1", "db-2", "db-3"]


def keep_sending(url, commands, stop):
    client = Client(url, 60)
    while not stop.wait(0.05):
        with contextlib.suppress(OSError):
            client.batch(commands)


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", members=3, coordinators=3, mib=1)
    stop = threading.Event()
    for commands in ([("GET", f"read{n}") for n in range(100)], [("SET", "written", "x")]):
        threading.Thread(target=keep_sending, args=(lab.url, commands, stop), daemon=True).start()

    def shows(field):
        serving = lab.status()["serving"]
        return serving.get(field) and "slow" in serving["flags"]

    if CONTROL:
        time.sleep(12)
        lab.expect(not shows("slowCommandsMicros") and not shows("waitingRequests"), "status invents nothing")
    else:
        lab.ebb("chaos", "slow", *MEMBERS, "--disk", "700ms")
        lab.expect(lab.until(lambda: shows("slowCommandsMicros"), 30), "status says that the writes are slow")
        lab.ebb("chaos", "heal")
        lab.ebb("chaos", "freeze", *MEMBERS)
        lab.expect(lab.until(lambda: shows("waitingRequests"), 30), "status says that requests wait")
        lab.ebb("chaos", "heal")
    stop.set()
    lab.converges(60)
