#!/usr/bin/env python3
"""A default redis-py write takes effect once, and a gateway answers before the library's timeout (docs/clients.md).

Two clusters share three hosts, and so their gateways. `other` loses its members for 12 s while 40 clients upload values
of 8 MiB to it. `db` has no fault at all. Default redis-py cluster clients of `db` each send, alone, `SET key <100 KB> GET`
on a new key, which must answer nil, and then overwrite the key with "final". Needs the `redis` package.
With --move that host also hands off its primaries meanwhile, so that the resend and "final" go to another gateway.
With --control there are 4 uploaders, so that the gateway's buffers don't fill.
"""

import json
import sys
import threading
import time
import urllib.parse

import redis
from harness import Lab, Link, free_ports

UPLOADERS, BIG = 4 if "--control" in sys.argv else 40, b"x" * (8 << 20)

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(40))
    lab.create(members=3, coordinators=3)
    lab.create("other", members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    there = urllib.parse.urlparse(lab.json("endpoint", "other", "--all")["urls"][-1])
    host = next(
        path.parts[-3]
        for path in lab.home.glob("hosts/*/gateway/served.json")
        if there.port in json.loads(path.read_text())["clusters"]["other"].values()
    )
    stop, done, errors, twice, waits = threading.Event(), [], [], [], [0]

    def caller(number):
        client = redis.RedisCluster.from_url(url)
        for n in range(10**9):
            if stop.wait(0.05):
                return
            try:
                key, began = f"{number}:{n}", time.monotonic()
                if client.set(key, b"draft" * 20_000, get=True) is not None:
                    twice.append(key)
                waits.append(time.monotonic() - began)
                client.set(key, b"final")
                done.append(key)
            except redis.RedisError as error:
                errors.append(error)

    def upload(number):
        Link((there.hostname, there.port), there.password, 60).call("SET", f"upload:{number % 4}", BIG)

    callers = [threading.Thread(target=caller, args=(number,), daemon=True) for number in range(8)]
    [one.start() for one in callers]
    victims = [member["name"] for member in lab.json("status", "other")["members"]]
    for _ in range(2):
        time.sleep(1)
        lab.ebb("chaos", "down", *victims)
        time.sleep(0.5)
        uploads = [threading.Thread(target=upload, args=(number,), daemon=True) for number in range(UPLOADERS)]
        [one.start() for one in uploads]
        time.sleep(2)
        if "--move" in sys.argv:
            lab.ebb("maintenance", host, "--for", "9s", "--force")
        time.sleep(10)
        lab.ebb("chaos", "revive", *victims)
        [one.join() for one in uploads]
        time.sleep(3)
    stop.set()
    [one.join() for one in callers]
    client = redis.RedisCluster.from_url(url)
    undone = [key for key in done if client.get(key) != b"final"]
    lab.figure = (
        f"of {len(done)} keys, {len(twice)} SETs saw their own value, and {len(undone)} acknowledged later writes were "
        f"overwritten; longest call {max(waits):.1f} s, {len(errors)} errors {errors[:1] or ''}"
    )
    lab.expect(not twice and not undone, f"each write took effect once {twice[:3] or ''} {undone[:3] or ''}")
