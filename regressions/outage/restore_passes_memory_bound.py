#!/usr/bin/env python3
"""A member needs `cacheSize` plus 256 MiB of memory, whatever its data.

While a cluster is backed up, four keys are each overwritten 40 times with 8 MiB. That backup is restored. With --control, the same bytes are
values of 1 MiB.
"""

import re

from harness import *
from restores import unix

SIZE, BOUND = MIB if "--control" in sys.argv else 8 * MIB, 64 + 256


def peak(lab, cluster):
    pods = [pod for pod in lab.get("pods").values() if pod["cluster"] == cluster]
    statuses = [pathlib.Path(f"/proc/{pod['pid']}/status").read_text() for pod in pods]
    return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses) // 1024


with Lab() as lab:
    place = f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place})
    assert lab.until(lambda: (lab.status()["backup"] or {}).get("latest"), 20)
    client = Client(lab.json("endpoint", "db")["url"], 20)
    for number in range(1280 * MIB // SIZE):
        write = ("SET", f"report:{number % 4}", os.urandom(4096) * (SIZE // 4096))
        assert client.insist([write], time.monotonic() + 30) == ["OK"]
        time.sleep(SIZE / (60 * MIB))
    written = time.time()
    assert (
        lab.until(lambda: unix(lab.status()["backup"]["latest"]) > written, 30) and not lab.status()["backup"]["gaps"]
    )
    live = peak(lab, "db")
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")

    lab.ebb("restore", "new", "--from", place)
    lab.ebb("wait", "new", "--timeout", "70s")
    assert Client(lab.json("endpoint", "new")["url"], 20).call("GET", write[1]) == write[2]
    lab.figure = f"a member took at most {live} MiB for the writes, and {peak(lab, 'new')} MiB for their restore"
    lab.expect(peak(lab, "new") <= BOUND, f"no restoring member passes {BOUND} MiB")
