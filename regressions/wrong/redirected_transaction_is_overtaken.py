#!/usr/bin/env python3
"""A client that changes its gateway keeps each key's order, and "the commands behind a MOVED follow it, or wait until it has run"
(docs/guarantees.md).

Eight default ioredis 5.6 clients each send, every 300 ms, a transaction that sets a new key to `pending`, and straight behind it a
SET to `paid`. Their gateway's host enters maintenance, and `ebb rebalance` brings them back. Nothing fails or stands still.
--control leaves both out. LIBRARY=ioredis takes 6.2 instead.
"""

from streams import *

CLIENT = """
const { Cluster } = require(process.env.LIBRARY ?? "ioredis-5"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]), outcome = { paid: 0, pending: 0, failed: 0 };
let isOver = false;
async function work(number) {
  const client = new Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
  await client.get("other");
  for (let turn = 0; !isOver; turn++) {
    const key = `order:${number}:${turn}`;
    await sleep(300);
    const replies = await Promise.allSettled([client.multi().set(key, "pending").exec(), client.set(key, "paid")]);
    outcome[replies.some(reply => reply.reason) ? "failed" : await client.get(key).catch(() => "failed")]++;
  }
}
process.stdin.resume().on("end", () => isOver = true);
Promise.all([...Array(8).keys()].map(work)).then(() => process.stdout.write(JSON.stringify(outcome), () => process.exit()));
"""

with Lab() as lab:
    streams, pipe = Streams(lab), subprocess.PIPE
    lab.children.append(
        node := subprocess.Popen(["node", "-e", CLIENT, streams.url], stdin=pipe, stdout=pipe, text=True)
    )
    steps = [
        ["maintenance", streams.host, "--for", "10m"],
        ["maintenance", streams.host, "--for", "0s"],
        ["rebalance", "db"],
    ]
    for words in steps * 2:
        time.sleep(4.5)
        if "--control" not in sys.argv:
            lab.ebb(*words)
    time.sleep(5)
    outcome = json.loads(node.communicate(timeout=30)[0])
    lab.figure = f"the keys ended as {outcome}"
    lab.expect(outcome["paid"] and not outcome["pending"], "each key has the later of its two acknowledged values")
