#!/usr/bin/env python3
"""If the time of day jumps by over 10 s on most machines, `status` warns, and EXAT goes by the earlier time (docs/clients.md, Expiry).

Each shard has had keys with deadlines, and has none now. Its members are replaced. Then every machine's clock jumps an hour ahead,
and keys get a deadline in ten minutes by the true time. --control replaces no member.
"""

import struct

import harness
from harness import *

KEYS = [f"key:{n}" for n in range(100)]

with Lab() as lab:
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).parent / "time_of_day.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = [os.open(lab.root / f"{zone}-{n}", os.O_RDWR | os.O_CREAT) for zone in "abc" for n in (1, 2)]
    set_clocks = lambda seconds: [os.pwrite(file, struct.pack("q", seconds), 0) for file in files]
    set_clocks(0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=6)
    client = Client(lab.json("endpoint", "db")["url"], 10)
    each = lambda command, *words: client.insist([(command, key, *words) for key in KEYS], time.monotonic() + 20)
    assert set(each("SET", 1, "PX", 500)) == {"OK"}
    time.sleep(4)
    if "--control" not in sys.argv:
        lab.ebb("replace", "db", "db-1", "db-2", "db-3")
        assert lab.converges(60)
    set_clocks(3600)
    time.sleep(5)
    assert set(each("SET", 1, "EXAT", int(time.time()) + 600)) == {"OK"}
    time.sleep(3)
    gone = each("EXISTS").count(0)
    lab.expect(not gone, "no key expires early")
    lab.figure = (
        f"{gone} of {len(KEYS)} keys went ten minutes early, and status has {len(lab.status()['warnings'])} warnings"
    )
