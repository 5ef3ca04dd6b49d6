#!/usr/bin/env python3
"""Default ioredis watches a balance of 100, and reads it. Another client adds 50. The gateway is killed, and its agent restarts it. The
first client then subtracts 10 from what it read, in a transaction.

That transaction must abort or fail, so that the other client's write stands. With --control the gateway lives.
"""

from streams import *

CLIENT = """
const Redis = require("ioredis"), { once } = require("node:events");
const { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
(async () => {
  await client.watch("balance");
  const balance = await client.get("balance");
  console.log(balance);
  await once(process.stdin, "data");
  console.log(await client.multi().set("balance", balance - 10).exec().then((it) => (it ? "passed" : "aborted"), () => "failed"));
  process.exit(0);
})();
"""

with Lab() as lab:
    streams = Streams(lab)
    other = Client(streams.url, 10)
    assert other.call("SET", "balance", 100) == "OK"
    node = subprocess.Popen(
        ["node", "-e", CLIENT, streams.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    lab.children.append(node)
    assert node.stdout.readline().strip() == "100"
    assert other.call("INCRBY", "balance", 50) == 150
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", f"{streams.host}/gateway")
    time.sleep(0.3)
    outcome = node.communicate("go\n", timeout=60)[0].strip()
    [balance] = Client(streams.url).insist([("GET", "balance")], time.monotonic() + 10)
    lab.figure = f"the transaction {outcome}, and the balance is {balance}"
    lab.expect(balance == b"150", "the other client's acknowledged write stands")
