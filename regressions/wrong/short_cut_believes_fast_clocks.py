#!/usr/bin/env python3
"""A minority of fast clocks must not end keys early, though a short cut hides the right ones (docs/clients.md, Expiry).

After a power cut, three machines of nine boot two hours fast, and `EXAT` goes by the other six. The three share a shard.
They are cut off for 8 s. Afterwards, keys that are written with `EXAT` an hour from now must still read back.

--control cuts nothing.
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
    files = {f"{z}-{n}": os.open(lab.root / f"{z}-{n}", os.O_RDWR | os.O_CREAT) for z in "abc" for n in "123"}
    for file in files.values():
        os.pwrite(file, struct.pack("q", 0), 0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, shards=18, coordinators=3)
    lab.url, members, keys = lab.json("endpoint", "db")["url"], list(lab.members()), [f"key:{n}" for n in range(300)]
    each = lambda *words: Client(lab.url, 10).insist([(words[0], k, *words[1:]) for k in keys], time.monotonic() + 10)
    assert set(each("SET", "old", "EX", 86400)) == {"OK"}
    fast = {it["member"]: lab.members()[it["member"]]["host"] for it in lab.json("shards", "db")[0]["replicas"]}
    lab.ebb("chaos", "down", *files)
    lab.ebb("chaos", "drop-marks", *members)
    boot.write_text(f"{uuid.uuid4()}\n")
    for host in fast.values():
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
        lab.ebb("chaos", "partition", *fast)
    time.sleep(8)
    lab.ebb("chaos", "heal")
    lab.converges(40)
    time.sleep(5)
    after = count_gone()
    lab.figure = f"of 300 acknowledged keys, {before} are gone at once before the cut, and {after} after it"
    lab.expect(not before and not after, "no key expires early")
