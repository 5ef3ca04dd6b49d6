#!/usr/bin/env python3
"""A frame that is bad in both a log and its mirror must not lose writes that are still sound on two other disks.

The cluster is stopped. On each member, the same bit flips in the log and in its mirror, each in the value of another key.

--control flips the bits on two of the three members only.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    client, keys = Client(lab.url), [f"key:{number}" for number in range(1000)]
    for key in keys:
        assert client.call("SET", key, value_of(key, 128)) == "OK"
    names = sorted(lab.members())
    lab.ebb("down")
    for name, key in list(zip(names, [keys[10], keys[50], keys[100]]))["--control" in sys.argv :]:
        for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*"):
            data = path.read_bytes()
            if (at := data.find(value_of(key, 128))) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
                lab.say(f"{name}: flipped a bit in {key}")
    lab.ebb("up")
    if lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode:
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
    kind = lambda key, got: "sound" if got == value_of(key, 128) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
