#!/usr/bin/env python3
"""If a watcher's gateway dies, its `EXEC` aborts or gets `UNCERTAIN not run`, while other gateways answer (docs/clients.md, Watch).

Default ioredis watches a key, which another client writes. Every process is killed, and its gateway's host is late to return. With
--control only that host goes down.
"""

from harness import *
from streams import Streams

PAY = """
const { hostname: host, port, password } = new URL(process.argv[1]);
const client = new (require("ioredis").Cluster)([{ host, port }], { redisOptions: { password } });
client.on("error", () => {});
(async () => {
  await client.watch("balance");
  const balance = await client.get("balance");
  console.log("read");
  await new Promise((go) => process.stdin.once("data", go));
  console.log(JSON.stringify(await client.multi().set("balance", balance - 10).exec().catch((error) => error.message)));
  process.exit();
})();
"""

with Lab() as lab:
    cluster = Streams(lab)
    Client(cluster.url).call("SET", "balance", 100)
    payer = subprocess.Popen(["node", "-e", PAY, cluster.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    lab.children.append(payer)
    payer.stdout.readline()
    assert Client(cluster.url).call("INCRBY", "balance", 1000) == 1100
    lab.ebb("chaos", "down", cluster.host)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", "all")
        lab.ebb("up")
    time.sleep(3)
    reply = payer.communicate("\n", 40)[0].strip()
    [balance] = Client(cluster.url).insist([("GET", "balance")], time.monotonic() + 20)
    lab.figure = f"EXEC got {reply}, and the balance is {balance}"
    lab.expect(balance == b"1100", "no EXEC passes after its watched key was written")
