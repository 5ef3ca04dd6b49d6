#!/usr/bin/env python3
"""If a watcher's "connection is cut or its gateway dies, an `EXEC` within a day aborts or gets `UNCERTAIN not run`" (docs/clients.md).

ioredis watches a balance through a load balancer or NAT that has two addresses, and another client raises it. Both of its connections
are reset, so the gateway sees the cut. ioredis reconnects by itself, and comes from the other address. With --control it comes from the same.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), net = require("node:net"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]);
let pair, localAddress = "127.0.0.5";
const proxy = net.createServer((near) => {
  pair = [near, net.connect({ port: +port, host, localAddress })].map((socket) => socket.on("error", () => {}));
  pair.forEach((socket, at, both) => socket.on("data", (bytes) => both[1 - at].write(bytes)));
}).listen(0, host, async () => {
  const [client, other] = [proxy.address().port, +port].map((port) => new Redis({ host, port, username: "proxy", password }));
  await other.set("balance", 100);
  await client.watch("balance");
  await other.incrby("balance", 50);
  localAddress = process.argv[2];
  pair.forEach((socket) => socket.resetAndDestroy());
  await sleep(500);
  await client.multi().set("balance", 90).exec().catch(() => {});
  console.log(await other.get("balance"));
  process.exit(0);
});
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    address = "127.0.0.5" if "--control" in sys.argv else "127.0.0.6"
    words = ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"], address]
    balance = int(subprocess.check_output(words, timeout=30))
    lab.figure = f"the balance is {balance}"
    lab.expect(balance == 150, "the other client's write stands")
