#!/usr/bin/env python3
"""No jump of the time of day expires a key early or stops others expiring, and one that most replicas share is reported (docs/clients.md).

One host's clock jumps a year ahead, then all do, every pod is deleted and the shards split, and then all jump back to two years before.
--control leaves the clocks alone.
"""

import struct

from harness import *

YEAR, KEYS = 365 * 86400, [f"key:{n}" for n in range(100)]
CONTROL = "--control" in sys.argv


def each(command, prefix, *words):
    return set(client.insist([(command, prefix + key, *words) for key in KEYS], time.monotonic() + 20))


def check(what, is_reported):
    reported = lambda: ("time of day" in lab.complaints()) == (is_reported and not CONTROL)
    time.sleep(2)
    lab.expect(lab.until(reported, 10), f"{what}: status {'says so' if is_reported else 'is quiet'}")
    assert each("SET", "brief:", 1, "PX", 3000) == each("SET", "dated:", 1, "EXAT", end) == {"OK"}
    lab.expect(all(each("EXISTS", it) == {1} for it in ["kept:", "brief:", "dated:"]), f"{what}: no key goes early")
    time.sleep(3.1)
    lab.expect(each("EXISTS", "brief:") == {0}, f"{what}: keys still expire")


def set_clocks(hosts, seconds):
    for host in hosts:
        os.pwrite(files[host], struct.pack("q", 0 if CONTROL else seconds), 0)


with Lab() as lab:
    library, source = lab.root / "time_of_day.so", pathlib.Path(__file__).parent.parent / "support" / "time_of_day.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = {host: os.open(lab.root / host, os.O_RDWR | os.O_CREAT) for host in ["a-1", "b-1", "c-1"]}
    set_clocks(files, 0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, **(spec := {"members": 3, "coordinators": 3, "shards": 6}))
    client, end = Client(lab.url, 10), int(time.time()) + 3600
    assert each("SET", "kept:", 1, "EXAT", end) == {"OK"}

    set_clocks(["a-1"], YEAR)
    check("one clock ahead", False)
    set_clocks(files, YEAR)
    check("all ahead", True)
    lab.show()
    lab.ebb("delete", "pods", "--all")
    lab.create(**spec | {"shards": 24})
    check("all ahead, after a restart and splits", True)
    set_clocks(files, -YEAR)
    check("all behind", True)
    set_clocks(files, 0)
    check("all right again", False)
    lab.expect(each("EXPIRETIME", "kept:") == {end}, "the first keys have their deadlines")
    lab.figure = "5 states of the clocks"
