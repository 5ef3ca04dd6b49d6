#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`.

ioredis watches a balance through a TCP proxy, and another client raises it. The proxy drops the replies to the transaction, which has aborted,
and closes both connections in good order. ioredis sends the transaction again. With --control the proxy resets them.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), net = require("node:net");
const { hostname: host, port, password } = new URL(process.argv[1]), end = process.argv[2];
let isDropping = false;
const proxy = net.createServer((near) => {
  const far = net.connect(+port, host).on("error", () => {});
  near.on("error", () => {}).on("data", (bytes) => far.write(bytes));
  far.on("data", (bytes) => {
    if (!isDropping) return near.write(bytes);
    isDropping = !/\\*-1|_/.test(bytes);
    if (!isDropping) [far, near].forEach((socket) => socket[end]());
  });
}).listen(0, host, async () => {
  const [client, other] = [proxy.address().port, +port].map((port) => new Redis({ host, port, username: "proxy", password }));
  await other.set("balance", 100);
  await client.on("error", () => {}).watch("balance");
  await other.incrby("balance", 50);
  isDropping = true;
  await client.multi().set("balance", 90).exec().catch(() => {});
  console.log(await other.get("balance"));
  process.exit(0);
});
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    end = "resetAndDestroy" if "--control" in sys.argv else "end"
    balance = int(subprocess.check_output(["node", "-e", CLIENT, lab.json("endpoint", "db")["url"], end], timeout=30))
    lab.figure = f"the balance is {balance}"
    lab.expect(balance == 150, "the other client's write stands")
