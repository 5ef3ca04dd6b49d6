#!/usr/bin/env python3
"""A bad block in one member's table must be mended though the two other members' logs are damaged elsewhere.

Small keys are written, then enough to cause flushes, and the shards split. The cluster is stopped, and the coordinators' logs are
lost. On each member a bit flips in every file that has one of the first keys, each in another key.

--control flips no bit.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=2)
    lab.url = lab.json("endpoint", "db")["url"]
    early, keys = [f"early:{n}" for n in range(300)], [f"key:{n}" for n in range(1000)]

    def write(keys):
        client = Client(lab.url)
        for key in keys:
            assert client.insist([("SET", key, value_of(key, 128))], time.monotonic() + 20) == ["OK"]

    write(early)
    client = Client(lab.url)
    for n in range(300):
        client.insist([("SET", f"big:{n}", "x" * 100_000)], time.monotonic() + 20)
    write(more := [f"m:{n}" for n in range(200)])
    early += more
    lab.create(members=3, coordinators=3, shards=4)
    write(keys)
    volumes = [pathlib.Path(volume["path"]) for volume in lab.get("volumes").values()]
    lab.ebb("down")
    for volume, key in zip(volumes, [early[50], early[150], early[250]]):
        shutil.rmtree(volume / "coordinator")
        for path in [] if "--control" in sys.argv else (volume / "data").iterdir():
            if (at := path.read_bytes().find(value_of(key, 128))) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([value_of(key, 128)[0] ^ 1]), at)
    lab.ebb("up")
    time.sleep(6)
    done = lab.recovery(switched_off=True, check=False)
    lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
    lab.converges(20)
    keys += early
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
    kind = lambda key, got: "sound" if got == value_of(key, 128) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
