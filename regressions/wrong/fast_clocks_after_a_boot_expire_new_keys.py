#!/usr/bin/env python3
"""After a power cut, two machines of five boot with their clocks two hours fast, as with a hardware clock in local time. The others, the
orchestrator and the client are right. The client writes keys with `EXAT` an hour from now.

A key never expires early, so each write that got OK must read back. With --control one machine's clock is fast, and with --all each is.
"""

import struct
import uuid

import harness
from harness import *

own_mounts()
with Lab() as lab:
    # Only this script's processes see that boot id.
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    lab.mounts.append("/proc/sys/kernel/random/boot_id")
    subprocess.run(["mount", "--bind", boot, lab.mounts[-1]], check=True)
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
    assert set(each("SET", "old", "EX", 86400)) == {"OK"}
    lab.ebb("chaos", "down", *files)
    lab.ebb("chaos", "drop-marks", *members)
    boot.write_text(f"{uuid.uuid4()}\n")
    for host in ["e-1"] if "--control" in sys.argv else files if "--all" in sys.argv else ["d-1", "e-1"]:
        os.pwrite(files[host], struct.pack("q", 7200), 0)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    time.sleep(10)
    replies = each("SET", "new", "EXAT", int(time.time()) + 3600)
    time.sleep(2)
    lab.show()
    gone = sum(reply == "OK" and seen is None for reply, seen in zip(replies, each("GET")))
    lab.figure = f"{gone} of {replies.count('OK')} acknowledged keys are gone at once, with {len(lab.status()['warnings'])} warnings"
    lab.expect(not gone, "no key expires early")
