"""Sets each key that arrives on standard input, reads it back, and prints `ok` or what went wrong."""

import os
import sys
from unittest import mock

from redis.backoff import NoBackoff
from redis.cluster import ClusterPipeline, RedisCluster
from redis.connection import Connection
from redis.exceptions import ConnectionError as ConnectionLost
from redis.exceptions import MovedError, RedisClusterException, RedisError
from redis.retry import Retry

url = os.environ["EBB_URL"]
if sys.argv[1] == "safe":
    # The settings in docs/clients.md.
    ClusterPipeline.ERRORS_ALLOW_RETRY = (MovedError,)  # type: ignore[assignment]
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


def raise_twice_and_lose_the_replies(key: str) -> list[object]:
    """The connection breaks once the pipeline has run, and the gateway takes a new one at once."""
    client.get(key)
    read = Connection.read_response

    def lose(connection: Connection, **_: object) -> None:
        patch.stop()
        read(connection)
        read(connection)
        connection.disconnect()
        raise ConnectionLost("the replies were lost")

    patch = mock.patch.object(Connection, "read_response", lose)
    with client.pipeline() as batch:
        batch.incr(key)
        batch.incr(key)
        patch.start()
        return list(batch.execute())


for line in sys.stdin:
    key = line.strip()
    try:
        if key.startswith("scan "):
            print(scan(int(key.split()[1])), flush=True)
            continue
        if key.startswith("count "):
            print(*count_on(key.split()[1]), flush=True)
            continue
        if key.startswith("lose "):
            print(*raise_twice_and_lose_the_replies(key.split()[1]), flush=True)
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
