#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""An open scan of node-redis outlasts a hand-over, even one that begins while the members restart, as they do in an upgrade.

One client keeps three scans going. Six times, every pod is deleted and the clients' host goes into maintenance at once, and likewise as they are spread back.
With --control there is one scan, and no pod is deleted. Either difference alone makes scans fail.
"""

from harness import *
from stock_clients import PROGRAMS


def hand_over(*words):
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "--all")
    lab.ebb(*words)
    lab.ebb("wait", "db", "--timeout", "40s")
    time.sleep(4)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url, reports = lab.json("endpoint", "db")["url"], lab.root / "reports"
    Client(url).insist([("SET", f"scanned:{n}", n) for n in range(1000)], time.monotonic() + 20)
    scans = 1 if "--control" in sys.argv else 3
    words = [*PROGRAMS["node-redis"], url, "client", "lone,pipeline" + ",scan" * scans, "1", "1000"]
    lab.children.append(subprocess.Popen(words, stdout=reports.open("w")))
    time.sleep(4)
    host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
    for _ in range(6):
        hand_over("maintenance", host, "--for", "10m", "--force")
        lab.ebb("maintenance", host, "--for", "0s")
        time.sleep(2)
        hand_over("rebalance", "db")
    failed = reports.read_text().count("unknown cursor")
    lab.figure = f"{failed} scans failed in 12 hand-overs"
    lab.expect("scan" in reports.read_text() and not failed, "every scan ends")
