#!/usr/bin/env python3
"""`ebb recover` must go as far as the first entry that no replica has (docs/internals/storage.md, Limits).

300 keys are written and the shard splits. Large values go to another shard until the log has begun a new segment. The cluster is
stopped, and on each member a bit flips in log and mirror, in the frame of the split. That frame only repeats entries, so every
write is still sound in its own frame on all three disks.

--control leaves the large values out, so that the split is in the newest segment.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = [pathlib.Path(volume["path"]) / "data" for volume in lab.get("volumes").values()]
    client, sizes = Client(lab.url), {}

    def write(key, size):
        assert client.insist([("SET", key, value_of(key, size))], time.monotonic() + 20) == ["OK"]
        sizes[key] = size

    early = [key for n in range(1200) if slot(key := f"early:{n}") < 4096]
    large = (key for n in range(9999) if slot(key := f"large:{n}") >= 4096)
    for key in early:
        write(key, 128)
    lab.create(members=3, coordinators=3, shards=5)
    for key in [key for n in range(1200) if slot(key := f"late:{n}") < 4096]:
        write(key, 128)
    while "--control" not in sys.argv and not all(len(list(folder.glob("*.log"))) > 1 for folder in folders):
        write(next(large), 65536)
    lab.ebb("down")
    repeated = [value_of(key, 128) for key in early if slot(key) >= 2048]
    for folder in folders:
        log = min(folder.glob("*.log"))
        for path in [log, log.with_suffix(".mirror")]:
            data = path.read_bytes()
            assert all(data.count(value) == 2 for value in repeated), "each is in its own frame and in the split's"
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([repeated[0][0] ^ 1]), data.rfind(repeated[0]))
    lab.ebb("up")
    if lab.ebb("wait", "db", "--timeout", "6s", check=False).returncode:
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    seen = Client(lab.url, 10).insist([("GET", key) for key in sizes], time.monotonic() + 8)
    lost = [key.split(":")[0] for key, got in zip(sizes, seen) if got != value_of(key, sizes[key])]
    lab.figure = f"of {len(sizes)} acknowledged keys, lost: {dict(collections.Counter(lost))}"
    lab.expect(not lost, "every key reads back")
