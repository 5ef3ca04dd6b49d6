#!/usr/bin/env python3
"""A key never expires early (docs/clients.md, Expiry), also if most clocks are fast when its shard gets its first deadline.

Four of five members are two hours fast, and then all five of another cluster's. The orchestrator is right. Keys get `EXAT` in an
hour. They must be there, also once the clocks are put right, and `status` must warn. With --control every clock is right.
"""

import struct

import harness
from harness import *

AHEAD = 0 if "--control" in sys.argv else 7200
KEYS = [f"key:{n}" for n in range(300)]

with Lab() as lab:
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = [os.open(lab.root / f"{zone}-1", os.O_RDWR | os.O_CREAT) for zone in "abcde"]

    def make_fast(count):
        for place, file in enumerate(files):
            os.pwrite(file, struct.pack("q", AHEAD if place < count else 0), 0)

    def each(name, command, *words):
        commands = [(command, key, *words) for key in KEYS]
        return Client(lab.json("endpoint", name)["url"], 10).insist(commands, time.monotonic() + 20)

    def is_warned(name):
        return any("time of day" in it for it in lab.json("status", name)["warnings"])

    make_fast(0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    gone = {}
    for name, fast in [("most", 4), ("all", 5)]:
        lab.create(name, members=5, shards=10)
        make_fast(fast)
        time.sleep(2)
        assert set(each(name, "SET", 1, "EXAT", int(time.time()) + 3600)) == {"OK"}
        lab.expect(not AHEAD or lab.until(lambda name=name: is_warned(name), 15), f"`status` warns of {name}")
        make_fast(0)
        time.sleep(3)
        gone[name] = sum(life < 3500 for life in each(name, "TTL"))
    lab.expect(not any(gone.values()), "the keys have their lives")
    lab.figure = f"of 300 keys, these are gone or cut short: {gone}"
