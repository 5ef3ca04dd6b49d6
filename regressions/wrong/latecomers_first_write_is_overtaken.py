#!/usr/bin/env python3
# Expected to fail
"""docs/guarantees.md: "the commands behind a MOVED follow it, or wait until it has run". They may be refused instead.

Clients are at rest while their gateway's host enters maintenance. The host stays on, so they connect to it again. Eight seconds
later each appends rising numbers to a key, without awaiting them. They are node-redis with `RESP: 2`, and default valkey-glide.
--control leaves the maintenance out.
"""

import asyncio

import glide
from streams import *

COPIES = 6
NODE = """
const { createCluster } = require("redis"), { setTimeout: sleep } = require("node:timers/promises");
const url = process.argv[1], settings = { RESP: 2, rootNodes: [{ url }], defaults: { password: new URL(url).password } };
Promise.all(Array.from({ length: process.argv[2] }, () => createCluster(settings).on("error", () => {}).connect())).then(clients => {
  console.log("begun");
  process.stdin.resume().on("end", async () => {
    for (const [copy, client] of clients.entries()) {
      const calls = [];
      while (calls.length < 50) await sleep(1, calls.push(client.append(`node-redis:${copy}`, `${calls.length},`).catch(() => {})));
      await Promise.all(calls);
    }
    process.exit();
  });
});
"""


async def main(lab):
    streams, pipe = Streams(lab), subprocess.PIPE
    reader, words = Client(streams.url), ["node", "-e", NODE, streams.url, str(COPIES)]
    lab.children.append(node := subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True))
    assert node.stdout.readline() == "begun\n"
    glide.Logger.init(glide.LogLevel.OFF)
    nodes, login = [glide.NodeAddress(*reader.seed)], glide.ServerCredentials(reader.password)
    settings = glide.GlideClusterClientConfiguration(nodes, credentials=login)
    clients = [await glide.GlideClusterClient.create(settings) for _ in range(COPIES)]
    await asyncio.sleep(4)
    if "--control" not in sys.argv:
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    await asyncio.sleep(8)
    for copy, client in enumerate(clients):
        await asyncio.gather(*(client.append(f"glide:{copy}", f"{n},") for n in range(2)), return_exceptions=True)
    node.communicate(timeout=60)
    spoilt = collections.Counter()
    for library in ["node-redis", "glide"]:
        for copy in range(COPIES):
            order = [int(n) for n in (reader.call("GET", f"{library}:{copy}") or b"").split(b",")[:-1]]
            spoilt[library] += order != sorted(order)
            lab.say(f"{library}: {order[:6]}")
    lab.figure = f"of {COPIES} clients each, these lost their order: {dict(spoilt)}"
    lab.expect(not spoilt.total(), "the writes ran in their order")


with Lab() as lab:
    asyncio.run(main(lab))
