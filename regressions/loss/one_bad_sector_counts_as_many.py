#!/usr/bin/env python3
"""One unreadable sector in a log must not keep its member from starting (docs/internals/storage.md).

One member of three has a real file system on a device with one bad sector, in the middle of its newest log segment, whose
mirror is sound. It restarts with that file out of the cache, as after a reboot. The kernel reads the file in large folios,
and fails every block of the folio with that sector, which is more than the 16 that a start allows.

--xfs uses that in place of ext4.
--raft puts the sector in the unused end of the member's coordinator log instead.
--last-copy also wipes the two other members, and expects every key back after `ebb recover`.
--control spoils no sector.
"""

from harness import *
from sectors import SectorDisk

with Lab() as lab:
    kind = "xfs" if "--xfs" in sys.argv else "ext4"
    disk = SectorDisk(lab, "a-1", kind)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(6)
    name = next(name for name, pod in lab.get("pods").items() if pod["role"] == "member" and pod["host"] == "a-1")
    others = sorted({"db-1", "db-2", "db-3"} - {name}) * ("--last-copy" in sys.argv)
    lab.ebb("chaos", "down", name, *others)
    path, offset = max(disk.top.glob("*/data/*.log")), 5 * MIB
    if "--raft" in sys.argv:
        path = max(disk.top.glob("*/coordinator/*"), key=os.path.getsize)
        offset = path.stat().st_size - 8192
    disk.uncache(path)
    if "--control" not in sys.argv:
        disk.spoil(path, offset)
    if others:
        lab.ebb("chaos", "wipe", *others)
    lab.ebb("chaos", "revive", name, *others)
    log = lab.home / "hosts" / "a-1" / "pods" / name / "log"
    has_started = lab.until(lambda: log.read_text().count(" shards in ") > 1, 30, 0.5)
    lab.expect(has_started, f"{name} opens its store within 30 s")
    lab.say("its log ends:\n" + "\n".join(log.read_text().splitlines()[-4:]))
    if others:
        time.sleep(10 if has_started else 0)
        for given_up in [], [name]:
            done = lab.recovery(give_up=given_up, check=False)
            lab.say(f"ebb recover, without {given_up}: exit {done.returncode}: {(done.stdout + done.stderr)[-500:]}")
            if not done.returncode:
                break
    else:
        writes = lambda: Client(lab.url, 3).call("SET", "k", "v") == "OK"
        lab.expect(lab.until(writes, 10, 0.5), "the cluster takes writes")
    lab.show()

    def unreadable(*flags):
        read = ["dd", f"if={path}", "of=/dev/null", "bs=4096", "conv=noerror", *flags]
        return subprocess.run(read, capture_output=True, text=True).stderr.count("error reading")

    keys = list(lab.filled)
    seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 10)
    seen = collections.Counter("sound" if got == value_of(key, 8192) else str(got)[:40] for key, got in zip(keys, seen))
    lab.expect(set(seen) == {"sound"}, "every key reads back")
    lab.figure = (
        f"{kind}: {unreadable('iflag=direct')} blocks fail on the device, {unreadable()} through the cache; "
        f"{lab.get('pods').get(name, {}).get('restarts')} restarts; keys: {dict(seen)}"
    )
