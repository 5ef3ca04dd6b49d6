#!/usr/bin/env python3
"""Each request of a shard gets a later microsecond of `TIME` than the one before, through failovers and splits
(docs/scripts.md, Keys).

Clients run a script that compares `TIME` with what the last call stored, and counts each time that it hasn't risen. Meanwhile
the cluster splits its shards, grows, has every pod deleted, and shrinks. --control leaves the cluster alone.
"""

from bystanders import *

STAMP = """
local now = redis.call('TIME')[1] * 1e6 + redis.call('TIME')[2]
if now <= (tonumber(redis.call('HGET', KEYS[1], 'last')) or 0) then redis.call('HINCRBY', KEYS[1], 'stale', 1) end
redis.call('HSET', KEYS[1], 'last', now)
return redis.call('HINCRBY', KEYS[1], 'calls', 1)
"""
KEYS = [f"stamp{number}" for number in range(8)]


def stamp(link):
    while not done.wait(0.002):
        link.send([("EVAL", STAMP, 1, key) for key in KEYS * 2])
        [link.read() for _ in KEYS * 2]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3, shards=2)
    done = threading.Event()
    threads = [threading.Thread(target=stamp, args=[connect(lab)], daemon=True) for _ in range(3)]
    [thread.start() for thread in threads]
    time.sleep(1)
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(members=6, coordinators=3, shards=8))
        for change in ("delete", "pods", "--all"), ("scale", "db", "--members", "3"):
            lab.ebb("wait", "db", "--timeout", "90s")
            lab.ebb(*change)
        lab.ebb("wait", "db", "--timeout", "90s")
    time.sleep(1)
    done.set()
    [thread.join() for thread in threads]
    link = connect(lab)
    calls, stale = (sum(int(link.call("HGET", key, field) or 0) for key in KEYS) for field in ("calls", "stale"))
    lab.figure = f"{stale} of {calls} calls had no later time than the one before"
    lab.expect(calls > 100 and stale == 0, "TIME always rises")
