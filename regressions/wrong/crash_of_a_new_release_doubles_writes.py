#!/usr/bin/env python3
"""A write with a token runs once, even if a new release crashes in an upgrade (docs/clients.md#exactly-once).

Default redis-py clients raise new keys on slow disks. The new release's gateway crashes a second after it has taken their connections.
With --control it doesn't crash. With --plain the writes have no token, and the library's resends count twice.
"""

import contextlib
import itertools

import redis
from harness import *
from rebuilds import gateways, pid_of, rebuild
from tokens import once


def caller(number):
    client = redis.RedisCluster.from_url(lab.url)
    for n in itertools.count():
        with contextlib.suppress(redis.RedisError, redis.exceptions.RedisClusterException):
            counts.append(client.execute_command(*once("INCR", f"{number}:{n}")))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, counts = lab.json("endpoint", "db")["url"], []
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    time.sleep(3)
    predecessor = pid_of(lab, own := gateways(lab)[0])
    lab.ebb("chaos", "slow", *lab.members(), "--disk", "50ms")
    [threading.Thread(target=caller, args=(n,), daemon=True).start() for n in range(8)]
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    assert lab.until(lambda: not os.path.exists(f"/proc/{predecessor}/exe"), 60)
    time.sleep(1)
    if "--control" not in sys.argv:
        os.kill(pid_of(lab, own), signal.SIGABRT)
    time.sleep(4)
    twice = sum(count != 1 for count in counts)
    lab.figure = f"{twice} of {len(counts)} INCRs took effect twice"
    lab.expect(counts and not twice, "no write takes effect twice")
