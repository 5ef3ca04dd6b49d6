#!/usr/bin/env python3
"""One flipped bit in each of two logs must not lose an acknowledged write silently, when the third replica is whole.

The power fails everywhere just after a write is acknowledged. Two of its replicas come back with one bit flipped in that
write's frame, which is the last of their logs. The third replica's host takes longer to boot. The write must read back.

--control flips a bit in the frame before the last, which Ebb notices.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url = lab.json("endpoint", "db")["url"]
    client = Client(lab.url)
    for value in ["first-value", "second-value", "acknowledged-value"]:
        time.sleep(0.5)
        assert client.insist([("SET", "balance", value)], time.monotonic() + 10) == ["OK"]
    logs = {
        log.parent.parent.name.split(".")[0]: log
        for log in lab.home.glob("hosts/*/volumes/*/data/*.log")
        if b"acknowledged-value" in log.read_bytes()
    }
    *flipped, late = sorted(logs)
    members = list(lab.members())
    lab.ebb("chaos", "down", *members)
    for name in flipped:
        data = logs[name].read_bytes()
        at = data.rindex(b"second-value" if "--control" in sys.argv else b"acknowledged-value")
        with logs[name].open("r+b") as file:
            os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(name for name in members if name != late))
    time.sleep(10)
    lab.ebb("chaos", "revive", late)
    time.sleep(3)
    converged = lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode == 0
    lab.show()
    seen = Client(lab.url, 10).insist([("GET", "balance")], time.monotonic() + 5)[0]
    lab.figure = f"the key reads {seen!r}"
    lab.expect(
        seen == b"acknowledged-value" or (isinstance(seen, Refusal) and not converged),
        "the write reads back, or the shard waits for a person",
    )
