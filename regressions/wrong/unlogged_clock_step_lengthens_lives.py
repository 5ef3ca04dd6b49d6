#!/usr/bin/env python3
"""Setting a clock must not change the life of a key that was written with `EX` (docs/clients.md, Expiry).

Keys get 30 s to live. After 25 s every member is stopped, and every clock is then set back by ten minutes, so that no shard logs
the step. Three of the five members return at once, and two stay down for 7 s. No machine reboots. The keys must be gone 10 s after
their time.

--control sets no clock.
"""

import struct

import harness
from harness import *

with Lab() as lab:
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = {f"{zone}-1": os.open(lab.root / f"{zone}-1", os.O_RDWR | os.O_CREAT) for zone in "abcde"}
    for file in files.values():
        os.pwrite(file, struct.pack("q", 0), 0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url, members, keys = lab.json("endpoint", "db")["url"], list(lab.members()), [f"key:{n}" for n in range(300)]
    each = lambda *words: Client(lab.url, 10).insist([(words[0], k, *words[1:]) for k in keys], time.monotonic() + 10)
    assert set(each("SET", "lock", "EX", 30)) == {"OK"}
    written = time.monotonic()
    time.sleep(25)
    lab.ebb("chaos", "down", *members)
    for file in [] if "--control" in sys.argv else files.values():
        os.pwrite(file, struct.pack("q", -600), 0)
    lab.ebb("chaos", "revive", *members[2:])
    time.sleep(7)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    time.sleep(max(0, written + 40 - time.monotonic()))
    left = [ttl for ttl in each("TTL") if ttl != -2]
    lab.figure = f"{len(left)} of 300 keys are there 10 s after their time, with up to {max(left, default=0)} s to live"
    lab.expect(not left, "the keys expire on time")
