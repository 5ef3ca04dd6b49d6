#!/usr/bin/env python3
"""An old password works throughout its overlap, also during a live upgrade (docs/security.md#users).

EBB_PREVIOUS is upgraded just after a rotation. Meanwhile a client keeps logging in with the old password at the endpoint and at each
gateway, and keeps one connection to each open. With --control it has the new password.
"""

import harness
from harness import *
from rebuilds import gateways

NEW, stop, mishaps = EBB, threading.Event(), collections.Counter()


def keep_logging_in(name, address):
    kept = Link(address, password, 30)
    while not stop.wait(0.02):
        try:
            login = Link(address, password, 30).login
            if login != "OK":
                mishaps[name, login.split()[0]] += 1
            kept.call("PING")
        except OSError:
            mishaps[name, "closed"] += 1
            kept = Link(address, password, 30)


with Lab() as lab:
    harness.EBB = shutil.copy(os.environ["EBB_PREVIOUS"], lab.root / "ebb")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    ports = [("endpoint", Client(lab.url).seed), *(("gateway", it) for it in gateways(lab))]
    rotated = lab.json("user", "rotate", "db", "default")["url"]
    password = Client(rotated if "--control" in sys.argv else lab.url).password
    clients = [threading.Thread(target=keep_logging_in, args=port, daemon=True) for port in ports]
    [client.start() for client in clients]
    lab.ebb("upgrade", "--to", NEW, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "90s")
    lab.expect(all(client.is_alive() for client in clients), "every client goes on")
    stop.set()
    lab.figure = f"the mishaps were {dict(mishaps)}"
    lab.expect(not mishaps, "no login is refused, and no connection is closed")
