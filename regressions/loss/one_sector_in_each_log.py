#!/usr/bin/env python3
"""Lost sectors in each replica's log must not lose the writes after them, or in them.

The cluster is stopped. In each member's log a sector in the middle and the one with the last write turn to zeros. No
member can vouch for the end of its log, so the shards must wait, and `ebb recover` must lose nothing.

--control damages nothing.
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
    is_damaged = "--control" not in sys.argv
    for name, key in zip(names, [keys[10], keys[50], keys[100]]):
        (path,) = lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.log")
        data = path.read_bytes()
        middle, last = (data.index(value_of(it, 128)) // 4096 * 4096 for it in [key, keys[-1]])
        if is_damaged:
            path.write_bytes((data[:middle] + bytes(4096) + data[middle + 4096 : last]).ljust(len(data), b"\0"))
    lab.ebb("up")
    waits = lab.ebb("wait", "db", "--timeout", "15s", check=False).returncode != 0
    lab.expect(waits == is_damaged, "the shards wait only if the logs are damaged")
    if is_damaged:
        lab.ebb("recover", "db", "--accept-data-loss", "db")
        lab.converges(30)
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
    kind = lambda key, got: "sound" if got == value_of(key, 128) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(kind, keys, seen)))
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
