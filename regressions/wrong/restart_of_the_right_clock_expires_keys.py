#!/usr/bin/env python3
"""A doubted jump of most clocks must stay doubted while the member with the right clock restarts (docs/clients.md, Expiry).

After a power cut, four machines of five boot two hours fast. `status` warns, and `EXAT` goes by the fifth. Then the fifth's member
is down for 5 s, and returns. Keys that are written with `EXAT` an hour from now must still read back.

--control leaves that member up.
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
    for host in sorted(files)[1:]:
        os.pwrite(files[host], struct.pack("q", 7200), 0)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    time.sleep(5)

    def count_gone():
        replies = each("SET", "new", "EXAT", int(time.time()) + 3600)
        time.sleep(2)
        lab.show()
        return sum(reply == "OK" and seen is None for reply, seen in zip(replies, each("GET")))

    before = count_gone()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", next(name for name, it in lab.members().items() if it["host"] == "a-1"))
    time.sleep(5)
    lab.ebb("chaos", "heal")
    lab.converges(40)
    time.sleep(5)
    after = count_gone()
    lab.figure = f"of 300 acknowledged keys, {before} are gone at once before the restart, and {after} after it"
    lab.expect(not before and not after, "no key expires early")
