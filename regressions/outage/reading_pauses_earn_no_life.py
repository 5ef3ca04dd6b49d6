#!/usr/bin/env python3
"""A reading "stays valid for 30 minutes, or for twice as long as it took"
(docs/guarantees.md, 2), so that one which takes hours doesn't lapse before it ends.

A cluster shrinks under a light load, on disks whose reads are capped. Each member's own record of its passes shows how long it counts
the reading as having taken. Twice that must cover the time that it really took. With --control there are no clients.
"""

import contextlib

from capped import *

CAP = int(os.environ.get("CAP_MB", 15)) * 10**6


def passes(path):
    """Each table's pass: when it began, and what it counts as having taken. See storage/src/passes.rs."""
    data = iter(path.read_bytes()[16:])

    def number(shift=0):
        byte = next(data)
        return (byte & 127) << shift | (number(shift + 7) if byte > 127 else 0)

    seconds = lambda: number() + number() / 1e9
    [next(data) for _ in range(number())], number()
    [(number(), seconds()) for _ in range(number())]
    rows = [(number(), number(), seconds(), seconds()) for _ in range(number())]
    return {table: (began, took) for kind, table, began, took in rows if kind == 0 and took}


with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=1,b=1,c=2")
    lab.create(members=4, coordinators=3, shards=16, headroom="none")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(500, size=65536, patience=90)
    time.sleep(8)
    if "--control" not in sys.argv:
        load = [EBB, "--home", lab.home, "bench", "db", "--rate", "500", "--keys", "2000", "--duration", "1h"]
        lab.children.append(subprocess.Popen(load, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(5)
    disk = lab.root.stat().st_dev
    for name, member in lab.members().items():
        if member["zone"] != "c":
            cap = {"blkio.throttle.read_bps_device": f"{os.major(disk)}:{os.minor(disk)} {CAP}"}
            confine("blkio", name, lab.get("pods")[name]["pid"], cap)
    [leaver], seen = lab.scale(3, "--force"), collections.defaultdict(dict)
    end = time.monotonic() + 180
    while lab.stages()[leaver][-1:] != ["destroyed"] and time.monotonic() < end:
        for path in pathlib.Path("/dev/shm/ebb-0").rglob("passes"):
            with contextlib.suppress(Exception):
                seen[path].update(passes(path))
        time.sleep(0.5)
    lab.say(lab.ebb("ledger", "db").stdout)
    lab.show()
    lab.expect(lab.stages()[leaver][-1] == "destroyed", "the removal ends within 180 s")
    figures = []
    for path, tables in seen.items():
        if tables:
            took = sum(took for _, took in tables.values())
            lasted = max(map(sum, tables.values())) - min(tables.values())[0]
            figures.append(f"{took:.1f} of {lasted:.1f} s")
            lab.say(f"{path.parent.name}: {len(tables)} tables, {figures[-1]}")
            lab.expect(lasted < 10 or 2 * took >= lasted, "twice the counted time covers the reading")
    lab.figure = f"the members counted {', '.join(figures)}"
