#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH` (docs/clients.md, Watch; client-details.md, "Ended just after the reply to `EXEC`").

Default ioredis watches a balance of 100, and another client adds 50. The members are then down for 4 s, so the gateway is cut off for a moment.
When the cluster is back, the watcher sends its transaction. The connection is reset as the abort is on its way, and
ioredis sends the transaction again. With --control they stay up.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), net = require("node:net"), { once } = require("node:events");
const { hostname: host, port, password } = new URL(process.argv[1]);
let isDropping = false;
const proxy = net.createServer((near) => {
  const far = net.connect(+port, host).on("error", () => {});
  near.on("error", () => {}).on("data", (bytes) => far.write(bytes));
  far.on("data", (bytes) => {
    if (!isDropping) return near.write(bytes);
    isDropping = !/\\*-1|_/.test(bytes);
    if (!isDropping) [far, near].forEach((socket) => socket.resetAndDestroy());
  });
}).listen(0, host, async () => {
  const [client, other] = [proxy.address().port, +port].map((port) => new Redis({ host, port, username: "proxy", password }));
  await other.set("balance", 100);
  await client.on("error", () => {}).watch("balance");
  console.log(await other.incrby("balance", 50));
  await once(process.stdin, "data");
  isDropping = true;
  const reply = await client.multi().set("balance", 90).exec().catch((error) => error.message);
  console.log(await other.get("balance"), isDropping ? "no reset" : "a reset", JSON.stringify(reply));
  process.exit(0);
});
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    words, pipes = (
        ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"]],
        dict.fromkeys(["stdin", "stdout"], subprocess.PIPE),
    )
    lab.children.append(node := subprocess.Popen(words, text=True, **pipes))
    assert node.stdout.readline() == "150\n"
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *lab.members())
    time.sleep(4)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    time.sleep(2)
    balance, _, rest = node.communicate("go\n", timeout=40)[0].strip().partition(" ")
    lab.figure = f"the balance is {balance}, after {rest}"
    lab.expect(balance == "150", "the other client's write stands")
