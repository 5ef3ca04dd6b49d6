#!/usr/bin/env python3
"""`ebb recover` must not delete the keys of sound tables because the logs' damage lies before a split.

5 MiB are written and flushed to tables. 300 keys follow, the shards split, and the halves trim the tables that they share. The
cluster is stopped, and on each member a bit flips in log and mirror, each in another of the 300 writes. No table is damaged.

--control leaves out the split.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=2)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = [pathlib.Path(volume["path"]) / "data" for volume in lab.get("volumes").values()]
    tables = lambda: {path for folder in folders for path in folder.glob("*.table")}
    lab.fill(5)
    assert lab.until(lambda: len(tables()) >= 6, 90), "idle members flush"
    time.sleep(1)
    keys, client, before = [f"key:{n}" for n in range(300)], Client(lab.url), tables()
    for key in keys:
        assert client.insist([("SET", key, value_of(key, 128))], time.monotonic() + 20) == ["OK"]
    if "--control" not in sys.argv:
        lab.create(members=3, coordinators=3, shards=4)
        assert lab.until(lambda: not before & tables(), 20), "the halves trim their tables"
    lab.ebb("down")
    for folder, key in zip(folders, [keys[50], keys[150], keys[250]]):
        for path in [*folder.glob("*.log"), *folder.glob("*.mirror")]:
            if (at := path.read_bytes().find(value_of(key, 128))) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([value_of(key, 128)[0] ^ 1]), at)
    lab.ebb("up")
    if lab.ebb("wait", "db", "--timeout", "8s", check=False).returncode:
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    sizes = dict.fromkeys(keys, 128) | lab.filled
    seen = Client(lab.url, 10).insist([("GET", key) for key in sizes], time.monotonic() + 8)
    kind = lambda key, got: "sound" if got == value_of(key, sizes[key]) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, sizes, seen)))
    lab.figure = f"of {len(sizes)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
