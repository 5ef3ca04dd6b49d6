#!/usr/bin/env python3
"""8 redis-py clients with default settings, on the URL that `ebb endpoint` prints, INCR 64 counters while every pod is
deleted 8 times.

Each stored count must lie between the increments that were acknowledged, and those plus the errors that the application
saw. Needs the Python package `redis`. With --control no pod is deleted.
"""

from crowds import *

try:
    import redis
except ImportError:
    print("CANNOT RUN: this needs the Python package redis (pip install redis)")
    sys.exit(2)


def connect(url):
    try:
        return redis.RedisCluster.from_url(url)
    except redis.exceptions.RedisClusterException as error:
        if "not enabled" not in str(error):
            raise
        return redis.Redis.from_url(url)  # The URL leads to something that presents itself as one server.


with Lab() as lab:
    lab.start("--advertise", own_ip(), mib=1, members=9)
    acked, errors = collections.Counter(), collections.Counter()
    keys = [f"counter:{number}" for number in range(64)]

    def increment(client, own):
        key = random.choice(own)
        try:
            client.incr(key)
            acked[key] += 1
        except Exception:
            errors[key] += 1
            time.sleep(0.05)
        return True

    clients = [Repeat(lambda client=connect(lab.url), own=keys[n::8]: increment(client, own), 0) for n in range(8)]
    total = lambda counts: sum(counts[key] for key in keys)
    for turn in range(1, 9):
        before = total(acked)
        time.sleep(1)
        if not lab.expect(
            lab.until(lambda: total(acked) > before + 200, 10), f"increments are acknowledged in round {turn}"
        ):
            break
        if not CONTROL:
            lab.ebb("delete", "pods", "--all")
        time.sleep(1)
        lab.ebb("wait", "db", "--timeout", "20s")
    finish(*clients)
    replies = Client(lab.url).insist([("GET", key) for key in keys], time.monotonic() + 10)
    stored = {key: int(reply or 0) for key, reply in zip(keys, replies)}
    over = [key for key in keys if stored[key] > acked[key] + errors[key]]
    under = [key for key in keys if stored[key] < acked[key]]
    lab.expect(not over, "no counter is above its acknowledged increments plus its errors")
    lab.expect(not under, "no counter is below its acknowledged increments")
    lab.figure = (
        f"redis-py {redis.__version__}: {total(acked)} acknowledged, {total(errors)} errors, {total(stored)} stored, "
        f"{len(over)} counters too high and {len(under)} too low"
    )
