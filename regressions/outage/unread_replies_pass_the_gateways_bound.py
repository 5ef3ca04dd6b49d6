#!/usr/bin/env python3
# Expected to fail
"""150 connections of redis-py each write a key, ask for a value of 8 MB several times, and read nothing, as when their process is stopped.

The manual says that a gateway holds 512 MiB of requests and replies at most. Its memory must grow by no more than that and a tenth.
With --control there are 4 connections.
"""

import redis
from streams import *

with Lab() as lab:
    streams = Streams(lab)
    client = redis.RedisCluster.from_url(streams.url)
    for n in range(8):
        client.set(f"big:{n}", b"x" * 8_000_000)
    status = pathlib.Path(f"/proc/{streams.pid(streams.host)}/status")
    mib = lambda field: int(re.search(rf"{field}:\s*(\d+)", status.read_text())[1]) // 1024
    before = mib("VmRSS")
    count = 4 if "--control" in sys.argv else 150
    keys = [f"big:{n % 8}" for n in range(count)]
    connections = [client.get_node_from_key(key).redis_connection.connection_pool.get_connection() for key in keys]
    for key, connection in zip(keys, connections):
        connection.send_command("SET", f"{{{key}}}", 1), connection.read_response()
    for key, connection in zip(keys, connections):
        connection.send_packed_command(connection.pack_commands([("GET", key)] * 7))
    # It stops early, to spare the machine.
    lab.until(lambda: mib("VmHWM") > 3000, 20)
    grown = mib("VmHWM") - before
    lab.figure = f"with {count} connections the gateway grew by {grown} MiB, from {before}, and now has {mib('VmRSS')}"
    lab.expect(grown <= 512 * 1.1, "it keeps to its bound")
