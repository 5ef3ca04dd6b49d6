#!/usr/bin/env python3
"""`ebb recover` must go as far as the first entry that no replica has (docs/internals/storage.md, Limits).

5 MiB are written and flushed. 300 keys follow, the shard splits, the halves trim their tables, and 300 more keys follow. The cluster
is stopped, and on each member a bit flips in log and mirror, in the frame of the split. That frame only repeats entries, so every
write is still sound in its own frame on all three disks.

--control leaves one member's log sound.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = [pathlib.Path(volume["path"]) / "data" for volume in lab.get("volumes").values()]
    tables = lambda: {path for folder in folders for path in folder.glob("*.table")}
    lab.fill(5)
    assert lab.until(lambda: len(tables()) >= 3, 90), "idle members flush"
    time.sleep(1)
    early, late, before = [f"early:{n}" for n in range(300)], [f"late:{n}" for n in range(300)], tables()

    def write(keys):
        client = Client(lab.url)
        for key in keys:
            assert client.insist([("SET", key, value_of(key, 128))], time.monotonic() + 20) == ["OK"]

    write(early)
    lab.create(members=3, coordinators=3, shards=2)
    assert lab.until(lambda: not before & tables(), 20), "the halves trim their tables"
    write(late)
    lab.ebb("down")
    repeated = [value_of(key, 128) for key in early if slot(key) >= 8192]
    for folder, value in zip(folders[1:] if "--control" in sys.argv else folders, repeated[::40]):
        for path in [*folder.glob("*.log"), *folder.glob("*.mirror")]:
            if (data := path.read_bytes()).count(value) > 1:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([value[0] ^ 1]), data.rfind(value))
    lab.ebb("up")
    if lab.ebb("wait", "db", "--timeout", "8s", check=False).returncode:
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    sizes = dict.fromkeys(early + late, 128) | lab.filled
    seen = Client(lab.url, 10).insist([("GET", key) for key in sizes], time.monotonic() + 8)
    lost = [key.split(":")[0] for key, got in zip(sizes, seen) if got != value_of(key, sizes[key])]
    lab.figure = f"of {len(sizes)} acknowledged keys, lost: {dict(collections.Counter(lost))}"
    lab.expect(not lost, "every key reads back")
