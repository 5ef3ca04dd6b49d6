#!/usr/bin/env python3
"""The manual says that "a client that reads from replicas sees them for one slot" (docs/clients.md).

On a healthy cluster, valkey-glide with PREFER_REPLICA awaits a SET, and then reads that key. With --control it reads from primaries.
"""

import asyncio

import glide
from harness import *


async def main():
    seed, refused = Client(lab.json("endpoint", "db")["url"]), []
    settings = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(*seed.seed)],
        credentials=glide.ServerCredentials(seed.password),
        read_from=glide.ReadFrom.PRIMARY if "--control" in sys.argv else glide.ReadFrom.PREFER_REPLICA,
        request_timeout=8000,
    )
    client = await glide.GlideClusterClient.create(settings)
    for key in map("key:{}".format, range(100)):
        await client.set(key, "new")
        try:
            assert await client.get(key) == b"new"
        except glide.RequestError as error:
            refused.append(str(error))
        await asyncio.sleep(0.2)
    lab.figure = f"{len(refused)} of 100 GETs failed: {set(refused)}"
    lab.expect(not refused, "each GET is answered")


with Lab() as lab:
    glide.Logger.init(glide.LogLevel.OFF)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    asyncio.run(main())
