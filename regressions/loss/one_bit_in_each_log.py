#!/usr/bin/env python3
"""One flipped bit in each replica's log must not lose writes of which every frame is still sound on two disks.

The cluster is stopped. In each member's log one bit flips, each in the value of another key. Then it is started.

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
        for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.log"):
            data = path.read_bytes()
            if (at := data.find(value_of(key, 128))) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
                lab.say(f"{name}: flipped a bit in {key}")
    lab.ebb("up")
    if not lab.converges(30):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.converges(20)
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
    kind = lambda key, got: "sound" if got == value_of(key, 128) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
