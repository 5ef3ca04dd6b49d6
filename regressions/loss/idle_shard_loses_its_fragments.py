#!/usr/bin/env python3
"""A frame that is bad in a log and its mirror must not cost a shard that had nothing in that frame.

One hot key's shard takes 300 writes while the others are idle. The pods restart, and 1,000 keys are written. The cluster is
stopped, and on each member a bit flips in log and mirror, each in another of the hot writes. Every entry is sound on two disks,
and each of the 1,000 keys on three.

--control leaves out the restart.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    hot, keys = [f"{{hot}}:{n}" for n in range(300)], [f"key:{n}" for n in range(1000)]

    def write(keys):
        client = Client(lab.url)
        for key in keys:
            assert client.insist([("SET", key, value_of(key, 128))], time.monotonic() + 20) == ["OK"]

    write(hot)
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "--all")
        lab.converges(30)
    write(keys)
    names = sorted(lab.members())
    lab.ebb("down")
    for name, key in zip(names, [hot[50], hot[150], hot[250]]):
        for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*"):
            if (at := path.read_bytes().find(value_of(key, 128))) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([value_of(key, 128)[0] ^ 1]), at)
                lab.say(f"{name}: flipped a bit in {key}, in {path.name}")
    lab.ebb("up")
    if lab.ebb("wait", "db", "--timeout", "10s", check=False).returncode:
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    keys += hot
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
    kind = lambda key, got: "sound" if got == value_of(key, 128) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
