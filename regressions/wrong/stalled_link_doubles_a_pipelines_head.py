#!/usr/bin/env python3
"""No write of a default client runs twice while its gateway lives (docs/clients.md).

Asyncio redis-py sends a pipeline of two INCRs and a large SET through a TCP proxy, which stalls just after the second INCR. The client's
send times out, and it sends the pipeline again on a new connection. With --control nothing stalls.
"""

import asyncio

import redis.asyncio
from harness import *

HEAD_END = b"second\r\n$1\r\n1\r\n"
stalls = [] if "--control" in sys.argv else [5.2]


async def carry(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            head, end, rest = data.partition(HEAD_END)
            writer.write(head + end)
            if end and stalls:
                await asyncio.sleep(stalls[0])
                stalls.clear()
            writer.write(rest)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def main(at):
    async def serve(reader, writer):
        # A stalled link carries no new connection either.
        while connections and stalls:
            await asyncio.sleep(0.01)
        connections.append(writer)
        far_reader, far_writer = await asyncio.open_connection(at.hostname, at.port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    connections, proxy = [], await asyncio.start_server(serve, "127.0.0.1")
    port = proxy.sockets[0].getsockname()[1]
    async with redis.asyncio.Redis(host="127.0.0.1", port=port, username="proxy", password=at.password) as client:
        pipeline = client.pipeline(transaction=False).incr("first").incr("second").set("file", b"x" * 8_000_000)
        try:
            return await pipeline.execute()
        except redis.RedisError as error:
            return str(error)[-100:]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    outcome = asyncio.run(main(urllib.parse.urlparse(url := lab.json("endpoint", "db")["url"])))
    counts = [int(Client(url).call("GET", key) or 0) for key in ("first", "second")]
    lab.figure = f"the INCRs ran {counts} times, and the caller got {outcome}"
    lab.expect(max(counts) <= 1, "each INCR took effect at most once")
