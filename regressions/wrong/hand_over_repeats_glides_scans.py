#!/usr/bin/env python3
"""A scan of valkey-glide misses no key, or fails, if its client is handed over halfway (docs/clients.md#scanning).

The library starts again at the new gateway, so its caller must drop repeats. With --control there is no hand-over, and each key comes once.
"""

import asyncio

import glide
from streams import *


async def scan():
    glide.Logger.init(glide.LogLevel.OFF)
    nodes, login = [glide.NodeAddress(*seed.seed)], glide.ServerCredentials(seed.password)
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(nodes, credentials=login))
    cursor, keys, is_to_move = glide.ClusterScanCursor(), [], "--control" not in sys.argv
    while not cursor.is_finished():
        cursor, page = await client.scan(cursor, count=50)
        keys += page
        if is_to_move and len(keys) >= 500:
            lab.ebb("maintenance", streams.host, "--for", "10m")
            lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
            is_to_move = False
    return keys


with Lab() as lab:
    streams = Streams(lab)
    (seed := Client(streams.url)).insist([("SET", f"scanned:{n}", n) for n in range(1000)], time.monotonic() + 20)
    try:
        keys = asyncio.run(scan())
        lab.figure = f"it gave {len(keys)} keys, {len(set(keys))} of them distinct"
        lab.expect(set(keys) == {b"scanned:%d" % n for n in range(1000)}, "every key comes, and no other")
        lab.expect(len(keys) == 1000 or "--control" not in sys.argv, "keys repeat only in a hand-over")
    except glide.GlideError as error:
        lab.figure = f"it failed: {error}"
