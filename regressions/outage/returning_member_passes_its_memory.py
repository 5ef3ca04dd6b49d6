#!/usr/bin/env python3
"""A member needs at most cacheSize plus 256 MiB, which is 320 MiB by default (H13, docs/deploy.md).

One of four hosts is off for a maintenance while clients write 1.5 GiB. Then it returns, and catches up. Every disk is sound.
With --control it stays on.
"""

import re

from harness import *

LIMIT, VALUE = 320, os.urandom(256) * 256
peaks, pids = collections.Counter(), {}


def watch():
    while True:
        for host, pid in list(pids.items()):
            try:
                kib = re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]
                peaks[host] = max(peaks[host], int(kib) // 1024)
            except (OSError, TypeError):
                pass
        time.sleep(0.02)


def find_members():
    pids.update({pod["host"]: pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"})


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1", mib=1, members=4, coordinators=3, shards=128)
    find_members()
    threading.Thread(target=watch, daemon=True).start()
    if "--control" not in sys.argv:
        lab.ebb("maintenance", "d-1", "--for", "30m")
        lab.ebb("chaos", "down", "d-1")
    client, written, end = Client(lab.url, 30), 0, time.monotonic() + 70
    while written < 1536 * MIB and time.monotonic() < end:
        replies = client.batch([("SET", f"key:{random.randrange(3000)}", VALUE) for _ in range(128)])
        written += replies.count("OK") * len(VALUE)
    lab.say(f"before the return: {dict(peaks)}")
    lab.ebb("chaos", "heal")
    lab.until(find_members, 15)
    lab.converges(40)
    lab.expect(max(peaks.values()) <= LIMIT, f"every member stays within {LIMIT} MiB")
    lab.figure = f"after {written // MIB} MiB of writes, the peaks in MiB are {dict(peaks)}"
