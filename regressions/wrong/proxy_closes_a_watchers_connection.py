#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`.

ioredis watches a balance through a TCP proxy, and another client raises it. The proxy then drops the client, and closes its connection to
the gateway in good order. ioredis reconnects unnoticed. With --control the proxy resets that connection.
With --keep it also keeps one, whose client writes with `IFEQ`.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), net = require("node:net"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]), end = process.argv[2];
let pair;
const proxy = net.createServer((near) => {
  pair = [near, net.connect(+port, host)].map((socket) => socket.on("error", () => {}));
  pair.forEach((socket, at, both) => socket.on("data", (bytes) => both[1 - at].write(bytes)));
}).listen(0, host, async () => {
  const [client, other] = [proxy.address().port, +port].map((port) => new Redis({ host, port, username: "proxy", password }));
  await other.set(end, 100);
  await client.watch(end);
  await other.incrby(end, 50);
  pair[1][end]();
  pair[0].end();
  await sleep(500);
  await client.multi().set(end, 90, ...(end == "pause" ? ["IFEQ", 100] : [])).exec().catch(() => {});
  console.log(await other.get(end));
  process.exit(0);
});
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    words = ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"]]
    ends = ["resetAndDestroy"] if "--control" in sys.argv else ["end", "pause"] if "--keep" in sys.argv else ["end"]
    balances = {end: int(subprocess.check_output([*words, end], timeout=30)) for end in ends}
    lab.figure = f"the balances are {balances}"
    lab.expect(set(balances.values()) == {150}, "the other client's write stands")
