#!/usr/bin/env python3
"""glide_hangs.py WAY,...: moves valkey-glide clients between mock servers for 30 s. Each way is lone, pipeline or scan."""

import asyncio
import binascii
import contextlib
import functools
import os
import random
import sys
import time

import glide


def bulk(text: object) -> str:
    return f"${len(str(text))}\r\n{text}\r\n"


class Cluster:
    def __init__(self) -> None:
        self.ports: list[int] = []
        self.primary = 0

    def answer(self, node: int, words: list[str]) -> str:
        match words:
            case ["HELLO", *_]:
                return (
                    "%2\r\n"
                    + bulk("version")
                    + bulk("7.2.0")
                    + bulk("proto")
                    + ":3\r\n"
                )
            case ["CLUSTER", "SLOTS"]:
                nodes = (self.primary, self.primary + 1)
                named = (
                    f"*3\r\n{bulk('127.0.0.1')}:{self.ports[it]}\r\n{bulk(str(it) * 40)}"
                    for it in nodes
                )
                return "*1\r\n*4\r\n:0\r\n:16383\r\n" + "".join(named)
            case ["CLUSTER" | "INFO", *_]:
                return bulk(
                    "role:master\r\nredis_version:7.2.0\r\ncluster_my_epoch:1\r\n"
                )
            case ["SCAN", *_]:
                return f"*2\r\n{bulk(random.randrange(5))}*0\r\n"
            case ["INCR", key] if node != self.primary:
                return f"-MOVED {binascii.crc_hqx(key.encode(), 0) % 16384} 127.0.0.1:{self.ports[self.primary]}\r\n"
            case ["INCR", _]:
                return ":1\r\n"
            case ["PING"]:
                return "+PONG\r\n"
        return "+OK\r\n"

    async def serve(
        self, node: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while header := await reader.readline():
                lines = [await reader.readline() for _ in range(2 * int(header[1:]))]
                reply = self.answer(
                    node, [line.decode().strip() for line in lines[1::2]]
                )
                if reply.startswith("-MOVED") and random.random() < 0.2:
                    await asyncio.sleep(0.015 * random.random())
                writer.write(reply.encode())


async def work(client: glide.GlideClusterClient, way: str) -> None:
    while True:
        with contextlib.suppress(glide.GlideError):
            if way == "lone":
                await client.incr("key")
            elif way == "pipeline":
                await client.exec(
                    glide.ClusterBatch(False).incr("one").incr("other"), False
                )
            else:
                cursor = glide.ClusterScanCursor()
                while not cursor.is_finished():
                    following, _ = await client.scan(cursor)
                    assert isinstance(following, glide.ClusterScanCursor)
                    cursor = following
        await asyncio.sleep(0.01 * random.random())


async def goes_on_after_a_move() -> bool:
    cluster = Cluster()
    servers = [
        await asyncio.start_server(functools.partial(cluster.serve, it), "127.0.0.1", 0)
        for it in range(3)
    ]
    cluster.ports = [server.sockets[0].getsockname()[1] for server in servers]
    settings = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress("127.0.0.1", cluster.ports[0])]
    )
    client = await glide.GlideClusterClient.create(settings)
    workers = [asyncio.create_task(work(client, way)) for way in sys.argv[1].split(",")]
    await asyncio.sleep(0.03)
    cluster.primary = 1
    await asyncio.sleep(0.2)
    for _ in range(30):
        with contextlib.suppress(glide.TimeoutError):
            await client.incr("key")
            break
    else:
        return False
    for worker in workers:
        worker.cancel()
    await client.close()
    for server in servers:
        server.close()
    return True


async def main() -> None:
    glide.Logger.init(glide.LogLevel.OFF)
    moves, end = 1, time.monotonic() + 30
    while (goes_on := await goes_on_after_a_move()) and time.monotonic() < end:
        moves += 1
    print(
        f"no hang in {moves} moves" if goes_on else f"it hung in move {moves}",
        flush=True,
    )
    # A client that hangs can't be closed.
    os._exit(0)


asyncio.run(main())
