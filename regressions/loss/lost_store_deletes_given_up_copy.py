#!/usr/bin/env python3
"""A shard's only copy is on a host that is off. A person runs `ebb recover --give-up` for its member, and is told that no copy
that is passed over is deleted. Later the orchestrator's store is lost and rebuilt, the member is replaced, and the host returns.

The values that only it held must still be on its disk, in `volumes/set-aside`. With `--control` the store isn't lost.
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
    holders = lambda: [
        str(f) for f in pathlib.Path(volume["path"]).parent.rglob("*") if f.is_file() and value in f.read_bytes()
    ]
    lab.stop_unnoticed(volume["host"])
    for fault in "down", "wipe", "revive":
        lab.ebb("chaos", fault, *lost)
    time.sleep(7)
    said = lab.ebb("recover", "db", "--accept-data-loss", "db", "--give-up", away).stdout
    assert "no copy that is passed over is deleted" in said and holders(), said
    lab.ebb("replace", "db", away)
    assert lab.until(lambda: "destroyed" in lab.stages()[away], 30)
    lab.ebb("chaos", "kill", "orchestrator")
    if not control:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(8)
    lab.ebb("chaos", "revive", volume["host"])
    lab.expect(lab.until(lambda: not os.path.exists(volume["path"]), 40), f"the volume of {away} is removed")
    time.sleep(4)
    lab.expect(kept := holders(), f"the acknowledged value of {key} is still on the host's disk")
    lab.figure = f"{len(kept)} files still hold it: {kept}"
