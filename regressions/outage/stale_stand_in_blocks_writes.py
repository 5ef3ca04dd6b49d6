#!/usr/bin/env python3
"""One of five hosts is in maintenance. Its stand-in restarts, so another takes over, and later that one dies.

Three zones are still up, with both other replicas and the first stand-in, so writes must go on after a short stall.
The first stand-in has a piece of old log that no longer connects, since 112 MiB were written meanwhile.

With --control only 16 MiB are written meanwhile.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(4)
    replicas = lambda: [replica["member"] for replica in lab.json("shards", "db")[0]["replicas"]]
    *staying, resting = replicas()

    def take_down(member):
        """Returns the member that stands in for it."""
        lab.ebb("chaos", "down", member)
        assert lab.until(lambda: member not in replicas(), 10)
        return next((other for other in replicas() if other not in staying), None)

    lab.ebb("maintenance", lab.members()[resting]["host"], "--for", "1h")
    first = take_down(resting)
    second = take_down(first)
    lab.ebb("chaos", "revive", first)
    for _ in range(1 if "--control" in sys.argv else 7):
        lab.fill(16, prefix="hot")
    time.sleep(3)
    lab.say(f"{resting} is in maintenance, {first} has restarted, and the shard is on {replicas()}")

    lab.ebb("chaos", "down", second)
    began = time.monotonic()
    reply = Client(lab.url, 10).insist([("SET", "key", "value")], began + 75)[0]
    waited = time.monotonic() - began
    up = {member["zone"] for member in lab.members().values() if member["up"]}
    if not lab.expect(reply == "OK", f"with zones {sorted(up)} up, a write is acknowledged within 75 s"):
        lab.show()
    lab.figure = f"after {waited:.1f} s the write is answered: {reply}"
