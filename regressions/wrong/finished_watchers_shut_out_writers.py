#!/usr/bin/env python3
"""After a lost watch, a retry "on a new connection, 5 s after the first refusal" runs (docs/clients.md#watch).

The cluster is healthy, and two programs use default node-redis with a connection for each request. A shop watches the stock, finds none,
and calls close(). A supplier adds to the stock in a MULTI with no watch, and tries again every 2 s for a minute.
With --control the shop sends UNWATCH first.
"""

from harness import *

CLIENT = """
const { createClient } = require("redis"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]), errors = [];
const connect = () => createClient({ socket: { host, port: +port }, username: "proxy", password }).connect();
async function shop() {
  for (;; await sleep(1000)) {
    const client = await connect();
    await client.watch("stock");
    await client.get("stock");
    if (process.argv[2] == "True") await client.unwatch();
    await client.close();
  }
}
async function supply() {
  while (errors.length < 30) {
    await sleep(2000);
    const client = await connect();
    if (await client.multi().incrBy("stock", 10).exec().catch((error) => void errors.push(error.message))) break;
    await client.close();
  }
  console.log(JSON.stringify(errors));
  process.exit(0);
}
shop(), supply();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    words = ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"], str("--control" in sys.argv)]
    errors = json.loads(subprocess.check_output(words, timeout=100))
    lab.figure = f"{len(errors)} tries in a row were refused: {set(errors)}"
    lab.expect(len(errors) < 10, "the supplier gets through within 20 s")
