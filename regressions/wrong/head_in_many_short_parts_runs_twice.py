#!/usr/bin/env python3
"""A gateway that sees redis-py give a connection up answers `UNCERTAIN` to its equal writes for 15 s (docs/client-details.md).

Asyncio redis-py sends twelve INCRs and a SET through a proxy that passes on one INCR at a time, and then stalls until the client has
timed out. Those look like calls that were awaited one by one, of which only the last eight count against any send. The resend
comes whole, so the others must count too. With --control there are eight.
"""

import asyncio
import struct

import redis.asyncio
from harness import *

KEYS = [f"count:{number}" for number in range(8 if "--control" in sys.argv else 12)]
INCR_END = b"\r\n$1\r\n1\r\n"


async def main(at):
    connections, has_ended = [], asyncio.Event()

    async def carry(reader, writer, stalls):
        while data := await reader.read(1 << 16):
            *incrs, rest = data.split(INCR_END) if stalls else [data]
            for incr in incrs:
                writer.write(incr + INCR_END)
                await asyncio.sleep(0.05)
            if incrs:
                await asyncio.sleep(5.2)
                writer.write(rest)
                await asyncio.sleep(0.7)
                # As the client's kernel does when a reply comes for a socket that is closed.
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                break
            writer.write(rest)
        writer.close()

    async def serve(reader, writer):
        connections.append(writer)
        is_first = len(connections) == 1
        if not is_first:
            await has_ended.wait()
            await asyncio.sleep(1)
        far_reader, far_writer = await asyncio.open_connection(at.hostname, at.port)
        back = asyncio.create_task(carry(far_reader, writer, False))
        await carry(reader, far_writer, is_first)
        has_ended.set()
        await asyncio.gather(back, return_exceptions=True)

    proxy = await asyncio.start_server(serve, "127.0.0.1")
    port = proxy.sockets[0].getsockname()[1]
    async with redis.asyncio.Redis(host="127.0.0.1", port=port, username="proxy", password=at.password) as client:
        pipeline = client.pipeline(transaction=False)
        for key in KEYS:
            pipeline.incr(key)
        await pipeline.set("note", "x").execute(raise_on_error=False)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    asyncio.run(main(urllib.parse.urlparse(url := lab.json("endpoint", "db")["url"])))
    counts = [int(Client(url).call("GET", key) or 0) for key in KEYS]
    lab.figure = f"the INCRs ran {counts} times"
    lab.expect(set(counts) == {1}, "each INCR took effect once")
