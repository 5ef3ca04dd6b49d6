#!/usr/bin/env python3
"""The manual says that "a pipeline keeps each key's order" (docs/guarantees.md), and "a client that reads from replicas sees them for one slot" (docs/clients.md).

On a healthy cluster, valkey-glide with PREFER_REPLICA sends the pipelines [SET, GET] and [GET, DEL] on keys that another client wrote.
It also awaits a SET, and then reads that key. With --control it reads from primaries.
"""

import asyncio

import glide
from harness import *


async def main():
    settings = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(*other.seed)],
        credentials=glide.ServerCredentials(other.password),
        read_from=glide.ReadFrom.PRIMARY if "--control" in sys.argv else glide.ReadFrom.PREFER_REPLICA,
        request_timeout=8000,
    )
    client, stale, lost, refused = await glide.GlideClusterClient.create(settings), 0, 0, []
    for first, second, third in zip(*[iter(keys)] * 3):
        stale += await client.exec(glide.ClusterBatch(False).set(first, "new").get(first), False) == ["OK", b"old"]
        lost += await client.exec(glide.ClusterBatch(False).get(second).delete([second]), False) == [None, 1]
        await client.set(third, "new")
        try:
            await client.get(third)
        except glide.RequestError as error:
            refused.append(str(error))
    lab.figure = f"of 100 each, {stale} GETs missed the SET before them, {lost} saw the DEL after them, and {len(refused)} failed"
    lab.expect(not stale and not lost, "each GET ran at its place in its pipeline")
    lab.expect(not refused, f"each lone GET was answered {set(refused) or ''}")


with Lab() as lab:
    glide.Logger.init(glide.LogLevel.OFF)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    other, keys = Client(lab.json("endpoint", "db")["url"]), [f"key:{number}" for number in range(300)]
    other.insist([("SET", key, "old") for key in keys], time.monotonic() + 20)
    asyncio.run(main())
