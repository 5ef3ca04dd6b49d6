#!/usr/bin/env python3
"""One machine's wrong clock must not decide how Unix times are read, once every clock is right (docs/clients.md, Expiry).

The power fails for 30 s. One machine of five boots with the time that it last saved, as one with a flat clock battery does,
and NTP corrects it a few seconds later. Afterwards `EXAT` must end keys on time, and `EXPIREAT` with a past time must delete them.
With --control it boots with the right time.
"""

import struct
import uuid

import harness
from harness import *

OUTAGE = 30

own_mounts()
with Lab() as lab:
    # Only this script's processes see that boot id.
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    lab.mounts.append("/proc/sys/kernel/random/boot_id")
    subprocess.run(["mount", "--bind", boot, lab.mounts[-1]], check=True)
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = {f"{zone}-1": os.open(lab.root / f"{zone}-1", os.O_RDWR | os.O_CREAT) for zone in "abcde"}
    set_clock = lambda host, seconds: os.pwrite(files[host], struct.pack("q", seconds), 0)
    for host in files:
        set_clock(host, 0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url, members = lab.json("endpoint", "db")["url"], list(lab.members())

    def each(command, prefix, *words):
        commands = [(command, f"{prefix}:{n}", *words) for n in range(300)]
        return Client(lab.url, 10).insist(commands, time.monotonic() + 10)

    assert set(each("SET", "old", 1, "EX", 86400)) == {"OK"}
    lab.ebb("chaos", "down", *files)
    lab.ebb("chaos", "drop-marks", *members)
    boot.write_text(f"{uuid.uuid4()}\n")
    time.sleep(OUTAGE)
    set_clock("e-1", 0 if "--control" in sys.argv else -OUTAGE)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    time.sleep(3)
    set_clock("e-1", 0)
    time.sleep(20)

    assert set(each("SET", "new", 1, "EXAT", int(time.time()) + 2)) == {"OK"}
    assert set(each("EXPIREAT", "old", int(time.time()) - 5)) == {1}
    time.sleep(12)
    late, undeleted = (each("GET", prefix).count(b"1") for prefix in ("new", "old"))
    lab.show()
    lab.expect(not late, "keys are gone 10 s after their EXAT")
    lab.expect(not undeleted, "EXPIREAT with a past time deletes")
    lab.figure = f"of 300 keys each, {late} outlive their EXAT by 10 s, and {undeleted} a past EXPIREAT"
