#!/usr/bin/env python3
"""Two replicas of a shard get files back that were copied while they ran, the third loses its disk, and all three hosts reboot.
The coordinators were down for the later writes, and have no record of them.

No read may be stale, and `ebb recover` must still find the copies' data. That is tried with whole volumes that are written over in
place, and with every file but the stamp. With `--control` nothing is put back.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    url, voters = lab.json("endpoint", "db")["url"], lab.status()["coordinators"]
    call = lambda seconds, *words: Client(url).insist([words], time.monotonic() + seconds)[0]
    rsync = lambda *words: subprocess.run(["rsync", "-aI", "--delete", "--inplace", *words], check=True)
    new_ids = lambda name: next(lab.home.glob(f"hosts/*/pods/{name}/log")).read_text().count("a new id")
    for flags in [], ["--exclude", "stamp*"]:
        shard = next(s for s in lab.json("shards", "db") if not {r["member"] for r in s["replicas"]} & set(voters))
        *old, third = [replica["member"] for replica in shard["replicas"]]
        key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
        volumes = {name: lab.get("volumes")[name]["path"] for name in old}
        assert call(10, "SET", key, "old") == "OK"
        lab.ebb("chaos", "freeze", *voters)
        time.sleep(1.5)
        for name, path in volumes.items():
            rsync(f"{path}/", lab.root / name)
        assert call(5, "SET", key, "new") == "OK"
        time.sleep(1.5)
        before = {name: new_ids(name) for name in old}
        lab.ebb("chaos", "down", *old, third)
        if "--control" not in sys.argv:
            for name, path in volumes.items():
                rsync(*flags, f"{lab.root / name}/", path)
        lab.ebb("chaos", "wipe", third)
        lab.ebb("chaos", "drop-marks", *old, third)
        lab.ebb("chaos", "heal")
        seen = call(10, "GET", key)
        lab.expect(seen != b"old", f"the overwritten value is not served unasked (got {seen!r})")
        control = "--control" in sys.argv
        noticed = [new_ids(name) > before[name] for name in old]
        lab.expect(noticed == [not control] * 2, "copies, and only copies, take new disk ids")
        lab.recover()
        lab.expect(call(15, "GET", key) == (b"new" if control else b"old"), "`ebb recover` goes on from their data")
        lab.converges(30)
    lab.figure = "two ways were tried"
