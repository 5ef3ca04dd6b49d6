#!/usr/bin/env python3
"""A volume must not be destroyed on the word of a replica whose log can't be read from its device (docs/guarantees.md, 2).

A leaver is down during a shrink, so the member that gets its shard is a stand-in first. While the files are being copied, that member's
log is flushed to a spill file. It then becomes a full replica, and that file is the only place on its disk with those writes.
64 KiB of the file become unreadable. A second replica, which has those writes, is replaced. The proof should find the damage and have
it put right first. After that the shard must outlive the loss of any two zones' disks.

--control spoils nothing. --table spoils as much of the copied table instead, which the proof does find. Needs what `sectors.py` does.
"""

from harness import *
from sectors import SectorDisk

with Lab() as lab:
    disk = SectorDisk(lab, "a-1", "ext4")
    lab.ebb("up", "--hosts", "a=1,b=1,c=2,d=1")
    lab.create(members=4, coordinators=3, shards=12, drainRate="1MiB")
    lab.url = lab.json("endpoint", "db")["url"]
    in_zone = lambda zone: next(name for name, it in lab.members().items() if it["zone"] == zone)
    shard = lambda tag: next(it for it in lab.json("shards", "db") if it["slots"][0] <= slot(tag) <= it["slots"][1])
    copies = lambda tag: {it["member"]: it["full"] for it in shard(tag)["replicas"]}
    heir, first, second = map(in_zone, "abc")
    tags = [f"{{{n}}}" for n in range(50)]
    tag, other = (next(it for it in tags if (heir in copies(it)) == is_there) for is_there in (False, True))

    def holding(key):
        found = []
        for path in disk.top.glob("*/data/*.table"):
            try:
                found += [path] * (value_of(key, 4096) in path.read_bytes())
            except FileNotFoundError:
                pass
        return found

    def trickle(client=Client(lab.url)):
        while True:
            client.call("SET", f"{other}trickle", "x")
            time.sleep(0.5)

    def flush(key):
        """Writes to another shard until the heir's log has been flushed."""
        client, deadline = Client(lab.url, 10), time.monotonic() + 40
        while not holding(key):
            assert time.monotonic() < deadline, "no flush came"
            client.insist([("SET", f"{other}junk", bytes(MIB))] * 4, deadline)

    threading.Thread(target=trickle, daemon=True).start()
    lab.fill(20, prefix=f"{tag}before", size=4096)
    lab.ebb("chaos", "down", first)
    lab.ebb("scale", "db", "--zones", "a=1,c=1,d=1")
    assert lab.until(lambda: copies(tag).get(heir) is False and list(disk.top.glob("*/data/*.part")), 40), (
        "no copy began"
    )
    lab.fill(1, prefix=f"{tag}during", size=4096)
    flush(victim := f"{tag}during:128")
    assert copies(tag)[heir] is False, "the copy ended too soon"
    assert lab.until(lambda: copies(tag).get(heir), 40), "the copy didn't end"
    lab.ebb("chaos", "revive", first, check=False)
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.converges(20, 3)

    (path,) = holding(victim := f"{tag}before:128" if "--table" in sys.argv else victim)
    start = path.read_bytes().index(value_of(victim, 4096))
    for page in range(0 if "--control" in sys.argv else 16):
        disk.spoil(path, min(start + page * 4096, path.stat().st_size - 1))
    lab.ebb("replace", "db", second)
    lab.converges(30, 3)
    stage, found = lab.stages()[second][-1], "found damage" in lab.ebb("logs", heir).stdout
    lab.say(
        f"{second} is {stage}; safety is {lab.status()['safety']}; {heir} has {'' if found else 'not '}found damage"
    )

    others, volumes = [in_zone("c"), in_zone("d")], lab.get("volumes")
    lab.ebb("chaos", "down", heir, *others)
    for table in disk.top.glob("*/data/*.table"):
        disk.uncache(table)
    for name in others:
        shutil.rmtree(pathlib.Path(volumes[name]["path"], "data"))
    lab.ebb("chaos", "revive", heir, *others)
    if lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode:
        lab.show()
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("wait", "db", "--timeout", "15s", check=False)
    keys = list(lab.filled)
    seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
    verdict = lambda key, got: "sound" if got == value_of(key, 4096) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(verdict, keys, seen)))
    lab.figure = (
        f"{second} was {stage} with the damage {'found' if found else 'not found'}; of {len(keys)} keys: {seen}"
    )
    lab.expect(set(seen) == {"sound"}, "every acknowledged key outlives the loss of two zones' disks")
