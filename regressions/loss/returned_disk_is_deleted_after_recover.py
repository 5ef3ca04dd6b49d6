#!/usr/bin/env python3
"""Two replicas of a shard lose their disks. The third's host starts without its disk mounted, so its member starts empty. A person
runs `ebb recover`, and replaces that member. Then the disk is found to be sound, and is mounted again.

It has the only copy of acknowledged writes, so it must go to `volumes/set-aside`. With `--control` the member isn't replaced.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    lab.url, voters = lab.json("endpoint", "db")["url"], set(lab.status()["coordinators"])
    shard = next(s for s in lab.json("shards", "db") if not voters & {r["member"] for r in s["replicas"]})
    away, *lost = [r["member"] for r in shard["replicas"]]
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    value = os.urandom(32).hex().encode()
    assert Client(lab.url).call("SET", key, value) == "OK"
    volume = lab.get("volumes")[away]
    mount = pathlib.Path(volume["path"]).parent
    holders = lambda: [str(f.relative_to(mount)) for f in mount.rglob("*") if f.is_file() and value in f.read_bytes()]
    lab.ebb("chaos", "down", volume["host"], *lost)
    lab.ebb("chaos", "wipe", *lost)
    mount.rename(lab.root / "disk")
    lab.ebb("chaos", "heal")
    time.sleep(7)
    lab.say(lab.recover().stdout)
    lab.converges(20)
    if not control:
        lab.ebb("replace", "db", away)
        lab.converges(20)
    lab.ebb("chaos", "down", volume["host"])
    shutil.rmtree(mount, ignore_errors=True)
    (lab.root / "disk").rename(mount)
    assert holders()
    lab.ebb("chaos", "heal")
    time.sleep(12)
    lab.converges(20)
    lab.expect(kept := holders(), f"the acknowledged value of {key} is still on the disk")
    lab.figure = f"{len(kept)} files still hold it: {kept}"
