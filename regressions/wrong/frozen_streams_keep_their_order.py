#!/usr/bin/env python3
"""Streams of equal, unawaited calls keep each key's order, or fail, if their client stands still amid its resends.

Each client is stopped for 3 s, a moment after a redirect has made it open a connection. With --control none is.
CLIENTS and COPIES may be set.
"""

from stock_clients import VARIANTS
from streams import *

KINDS = PROGRAMS | VARIANTS
CLIENTS = os.environ.get("CLIENTS", "redis-rs,ioredis,node-redis/resp2").split(",")
COPIES = int(os.environ.get("COPIES", 4))
seen, frozen = collections.Counter(), set()


def listen(kind, child):
    for report in map(json.loads, child.stdout):
        is_wrong = report.get("fell") or "calls" in report and not report.get("error")
        seen[kind, "reordered" if is_wrong else "failed" if "error" in report else "exact"] += 1


def freeze(pid):
    time.sleep(random.random() * 0.005)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(3)
    os.kill(pid, signal.SIGCONT)


def freeze_arrivals(until):
    def sockets(pid):
        return set(os.listdir(f"/proc/{pid}/fd"))

    before = {child.pid: sockets(child.pid) for child in lab.children}
    while time.monotonic() < until and frozen != before.keys():
        for pid in before.keys() - frozen:
            if sockets(pid) - before[pid]:
                frozen.add(pid)
                threading.Thread(target=freeze, args=[pid]).start()
        time.sleep(0.0005)


with Lab() as lab:
    streams = Streams(lab)
    for kind in CLIENTS * COPIES:
        words = [*KINDS[kind], streams.url, str(len(lab.children)), "stream", str(random.randrange(1, 1 << 30)), "0"]
        lab.children.append(child := subprocess.Popen(words, stdout=subprocess.PIPE))
        threading.Thread(target=listen, args=(kind, child), daemon=True).start()
    time.sleep(2)
    if "--control" not in sys.argv:
        threading.Thread(target=freeze_arrivals, args=[time.monotonic() + 15]).start()
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(25)
    lab.figure = f"{len(frozen)} clients stood still, and their runs of 1,000 writes were {dict(seen)}"
    lab.expect(frozen or "--control" in sys.argv, "clients stood still")
    lab.expect(seen and all(outcome != "reordered" for _, outcome in list(seen)), "each key keeps its order")
