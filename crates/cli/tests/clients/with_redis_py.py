"""Sets each key that arrives on standard input, reads it back, and prints `ok` or what went wrong."""

import os
import sys

from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

url = os.environ["EBB_URL"]
if sys.argv[1] == "safe":
    # The settings in docs/clients.md.
    client = RedisCluster.from_url(
        url, retry=Retry(NoBackoff(), 0), dynamic_startup_nodes=False, socket_timeout=15
    )
else:
    client = RedisCluster.from_url(url, protocol=int(sys.argv[1]))
scanning = client.scan_iter(count=5)
found: set[bytes] = set()


def scan(enough: int) -> int:
    """Goes on until the scan has found that many keys, or ends. Returns how many it has."""
    global scanning, found
    for key in scanning:
        found.add(key)
        if len(found) == enough:
            return enough
    count, scanning, found = len(found), client.scan_iter(count=5), set()
    return count


def count_on(key: str) -> list[object]:
    """The round that counting.rs describes."""
    replies: list[object] = [client.incr(key)]
    for is_transaction, keys in [
        (False, [key, key]),
        (True, [key, key]),
        (False, [key, f"{key}:other"]),
    ]:
        with client.pipeline(transaction=is_transaction) as batch:
            for name in keys:
                batch.incr(name)
            replies += batch.execute()
    return replies


for line in sys.stdin:
    key = line.strip()
    try:
        if key.startswith("scan "):
            print(scan(int(key.split()[1])), flush=True)
            continue
        if key.startswith("count "):
            print(*count_on(key.split()[1]), flush=True)
            continue
        if key.startswith("overwrite "):
            with client.pipeline() as pipeline:
                for value in range(int(key.split()[2])):
                    pipeline.set(key.split()[1], value)
                print("ok" if all(pipeline.execute()) else "wrong", flush=True)
            continue
        if key.startswith("match "):
            names = client.scan_iter(match=key.split()[1], count=100)
            print(*(name.decode() for name in names), flush=True)
            continue
        client.set(key, key)
        with client.pipeline(transaction=True) as transaction:
            _, count = transaction.set(f"count:{key}", 1).incr(f"count:{key}").execute()
        replies = [client.get(key), count]
        print("ok" if replies == [key.encode(), 2] else f"wrong: {replies}", flush=True)
    except (RedisError, RedisClusterException) as error:
        print(f"failed: {error!r}: {error}", flush=True)
