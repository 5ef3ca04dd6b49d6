#!/usr/bin/env python3
"""A cluster that awaits its turn in an upgrade from the previous release serves as before.

docs/upgrades.md begins by upgrading "the machines, and some clusters" with a soak of an hour. Meanwhile the other clusters have new
gateways and old members. EBB_PREVIOUS is the old program. With --control it is this build with one byte added.
"""

import harness
import redis
from harness import *

NEW = EBB


def observe():
    seed, seen = Client(lab.url, 10), collections.Counter()
    for _ in range(5):
        link = seed.link(seed.seed)
        seen[f"DBSIZE {link.call('DBSIZE')}"[:60]] += 1
        gateways = link.call("CLUSTER", "GATEWAYS")
        seen[f"{len(gateways)} gateways" if isinstance(gateways, list) else gateways] += 1
        try:
            with redis.RedisCluster.from_url(lab.url) as client:
                seen[f"redis-py reads {client.get('key:1')}, with {len(client.get_replicas()) > 0} standby"] += 1
        except Exception as error:
            seen[f"redis-py: {error!r}"[:100]] += 1
        time.sleep(0.5)
    seen[f"wait exits {lab.ebb('wait', 'db', '--timeout', '5s', check=False).returncode}"] += 1
    lab.say(dict(seen))
    return seen


with Lab() as lab:
    harness.EBB = str(lab.root / "ebb")
    shutil.copy(NEW if "--control" in sys.argv else os.environ["EBB_PREVIOUS"], harness.EBB)
    if "--control" in sys.argv:
        with open(harness.EBB, "ab") as file:
            file.write(b"\0")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    for name in ["canary", "db"]:
        lab.create(name, members=4, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    Client(lab.url).insist([("SET", f"key:{n}", n) for n in range(1000)], time.monotonic() + 20)
    time.sleep(2)
    before = observe()
    lab.ebb("upgrade", "--to", NEW, "canary")
    lab.ebb("wait", "--all", "--timeout", "60s")
    time.sleep(10)
    after = observe()
    lab.show()
    lab.expect(before == after, "db serves as before")
    lab.figure = f"new: {dict(after - before)}"
