#!/usr/bin/env python3
"""`ebb recover` must delete only keys that no replica can read (docs/runbook.md, Last resort).

12 MiB are written and flushed to tables. 68 KiB of one member's log then become unreadable, in a place whose entries are all in those tables
and in the log's mirror too. The two other members lose their data. Every key is sound on the first member's disk, and must read back.

--control spoils 64 KiB. --unused spoils 68 KiB after the log's end, where no frame has ever been. Needs what `sectors.py` does.
"""

from harness import *
from sectors import SectorDisk

with Lab() as lab:
    disk = SectorDisk(lab, "a-1", "ext4")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=6)
    lab.url, volumes = lab.json("endpoint", "db")["url"], lab.get("volumes")
    last = next(name for name, it in lab.members().items() if it["zone"] == "a")
    lab.fill(12)
    for lot in range(40):
        lab.fill(1 / 256, prefix=f"small{lot}", size=4096)
    assert lab.until(lambda: len(list(disk.top.glob("*/data/*.table"))) >= 6, 60, 1), "no flush came"
    time.sleep(1)

    lab.ebb("chaos", "down", *volumes)
    log = max(disk.top.glob("*/data/*.log"))
    start = (len(log.read_bytes().rstrip(b"\0")) // 4096 + 3) * 4096 if "--unused" in sys.argv else MIB
    disk.uncache(log)
    for page in range(16 if "--control" in sys.argv else 17):
        disk.spoil(log, start + page * 4096)
    for name in set(volumes) - {last}:
        shutil.rmtree(pathlib.Path(volumes[name]["path"], "data"))
    lab.ebb("chaos", "revive", *volumes)
    if lab.ebb("wait", "db", "--timeout", "25s", check=False).returncode:
        lab.show()
        for given_up in [], [last]:
            done = lab.recovery(give_up=given_up, check=False)
            lab.say(f"ebb recover, giving up {given_up}: exit {done.returncode}: {done.stdout}{done.stderr}")
            if not done.returncode:
                break
        lab.ebb("wait", "db", "--timeout", "10s", check=False)
    keys = list(lab.filled)
    seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
    verdict = lambda key, got: (
        "sound" if got == value_of(key, lab.filled[key]) else "gone" if got is None else str(got)[:50]
    )
    seen = dict(collections.Counter(map(verdict, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    if not lab.expect(set(seen) == {"sound"}, "every key reads back"):
        done = subprocess.run([EBB, "--home", lab.home, "export", "--from", log.parent], capture_output=True)
        lab.figure += f"; `ebb export --from` exits {done.returncode} with {len(done.stdout)} bytes"
        lab.say(done.stderr.decode())
