#!/usr/bin/env python3
# Expected to fail
"""A key never expires early, even if clocks jump (docs/clients.md, Expiry; docs/guarantees.md, promise 3).

Every machine's time of day is a second ahead, and is then set right, as by a time server or a leap second. Long after that, when all
clocks agree with the client's, keys get deadlines with PXAT.
--control has the clocks right from the start.
"""

import struct

import harness
from harness import *

CONTROL = "--control" in sys.argv
KEYS = [f"key:{n}" for n in range(50)]


def each(command, prefix, *words):
    return client.insist([(command, prefix + key, *words) for key in KEYS], time.monotonic() + 20)


def set_clocks(seconds):
    for file in files:
        os.pwrite(file, struct.pack("q", seconds), 0)


def early(prefix, millis):
    """By how many milliseconds the first of these keys went before its time."""
    end = int(time.time() * 1000) + millis
    assert set(each("SET", prefix, 1, "PXAT", end)) == {"OK"}
    while set(each("EXISTS", prefix)) == {1} and time.time() * 1000 < end:
        time.sleep(0.01)
    return max(0, end - int(time.time() * 1000))


with Lab() as lab:
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).parent / "time_of_day.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = [os.open(lab.root / host, os.O_RDWR | os.O_CREAT) for host in ["a-1", "b-1", "c-1"]]
    set_clocks(0 if CONTROL else 1)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=6)
    client = Client(lab.url, 10)
    assert set(each("SET", "session:", 1, "EX", 3600)) == {"OK"}
    time.sleep(2)
    set_clocks(0)
    # Every shard logs its clock in this time.
    time.sleep(65)

    lease, brief = early("lease:", 3000), early("brief:", 900)
    lab.say(f"status complains of {lab.complaints()}")
    lab.expect(lease < 50, f"keys with PXAT in 3 s last until then: they went {lease} ms early")
    lab.expect(brief < 50, f"keys with PXAT in 0.9 s last until then: they went {brief} ms early")
    lab.figure = f"{lease} ms and {brief} ms early"
