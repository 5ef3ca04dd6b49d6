#!/usr/bin/env python3
# Expected to fail
"""One machine's wrong time of day has no effect on expiry (docs/clients.md, Expiry).

One machine's clock is an hour behind. Keys get a deadline with EXAT, and another zone goes down. EXPIRETIME must still give that deadline.
With --control every clock is right.
"""

import struct

import harness
from harness import *

KEYS = [f"key:{n}" for n in range(100)]

with Lab() as lab:
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).parent / "time_of_day.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    for host, ahead in {"a-1": 0 if "--control" in sys.argv else -3600, "b-1": 0, "c-1": 0}.items():
        (lab.root / host).write_bytes(struct.pack("q", ahead))
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=6)
    client, end = Client(lab.json("endpoint", "db")["url"], 10), int(time.time()) + 600
    each = lambda command, *words: client.insist([(command, key, *words) for key in KEYS], time.monotonic() + 20)
    assert set(each("SET", 1, "EXAT", end)) == {"OK"} and set(each("EXPIRETIME")) == {end}
    lab.ebb("chaos", "down", "c-1")
    time.sleep(10)
    errors = collections.Counter(seen - end for seen in each("EXPIRETIME") if not isinstance(seen, Refusal))
    lab.say(f"TTL gives {set(each('TTL'))}, and status warns of {lab.status()['warnings']}")
    lab.expect(set(errors) <= {0}, "EXPIRETIME gives what EXAT was given")
    lab.figure = f"EXPIRETIME was off by these seconds: {dict(errors)}"
