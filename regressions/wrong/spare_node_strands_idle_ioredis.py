#!/usr/bin/env python3
"""A client that changes its gateway keeps each key's order (docs/guarantees.md), and a scan finds each key or fails (docs/clients.md).

Default ioredis 5 and 6 clients are moved by a maintenance, and back by `ebb rebalance`. A redis-py at their address has an idle
connection to each node of its map. They are idle in the next maintenance. Each then scans its masters, sets a key to `pending` in a
transaction, and straight behind that to `paid`. --control leaves redis-py out.
"""

import redis
from streams import *

CLIENT = """
const { setTimeout: sleep } = require("node:timers/promises"), { once } = require("node:events");
const { password } = new URL(process.argv[1]), outcome = { paid: 0, pending: 0, failed: 0, emptyScans: 0 };
const seeds = process.argv.slice(1).map(url => new URL(url)).map(({ hostname: host, port }) => ({ host, port: +port }));
let isBusy = true;
const woken = once(process.stdin.on("data", () => (isBusy = false)), "end");
async function work(number) {
  const { Cluster } = require(process.env.ONLY_WRITES_OF ?? (number % 2 ? "ioredis" : "ioredis-5")), key = `order:${number}`;
  const client = new Cluster(seeds, { redisOptions: { password } }).on("error", () => {});
  while (isBusy) await sleep(50, await client.set(`other:${number}`, 1).catch(() => {}));
  await woken;
  await sleep(number * 700);
  const scan = Promise.all(client.nodes("master").map(node => node.scanStream().toArray())).catch(() => ["failed"]);
  const replies = await Promise.allSettled([client.multi().set(key, "pending").exec(), client.set(key, "paid")]);
  outcome[replies.some(reply => reply.reason) ? "failed" : await client.get(key).catch(() => "failed")]++;
  if (!(await scan).flat().length) outcome.emptyScans++;
}
Promise.all([...Array(12).keys()].map(work)).then(() => process.stdout.write(JSON.stringify(outcome), () => process.exit()));
"""


def maintain():
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")


def stray():
    port = next(port for host, port in streams.ports.items() if host not in (streams.host, streams.standby))
    link = Link(("127.0.0.1", port), Client(streams.url).password, 30)
    link.call("CLIENT", "SETINFO", "LIB-NAME", os.environ["STRAY"])
    for _ in range(120):
        link.call("GET", "stray")
        time.sleep(0.1)


with Lab() as lab:
    streams, pipe = Streams(lab), subprocess.PIPE
    urls = lab.json("endpoint", "db", "--all")["urls"][1:] if "GATEWAYS" in os.environ else [streams.url]
    # A cluster's first maps have a spare.
    time.sleep(6 * ("UNMOVED" in os.environ))
    node = subprocess.Popen(["node", "-e", CLIENT, *urls], stdin=pipe, stdout=pipe, text=True)
    lab.children.append(node)
    time.sleep(3)
    if "UNMOVED" not in os.environ:
        maintain()
        lab.ebb("maintenance", streams.host, "--for", "0s")
    time.sleep(4)
    if "--control" not in sys.argv:
        neighbour = redis.RedisCluster.from_url(streams.url)
        neighbour.ping(target_nodes=neighbour.ALL_NODES)
    lab.ebb("rebalance", "db")
    time.sleep(4)
    print("rest", file=node.stdin, flush=True)
    if "STRAY" in os.environ:
        threading.Thread(target=stray, daemon=True).start()
    time.sleep(4)
    maintain()
    time.sleep(6)
    if "GATEWAYS" in os.environ and "--control" not in sys.argv:
        lab.ebb("maintenance", streams.host, "--for", "0s")
        time.sleep(4)
        streams.host = streams.standby
        maintain()
        time.sleep(6)
    outcome = json.loads(node.communicate(timeout=60)[0])
    lab.figure = f"12 clients ended with {outcome}"
    lab.expect(not outcome["pending"], "each key has the later of its two acknowledged values")
    if "ONLY_WRITES_OF" not in os.environ:
        lab.expect(not outcome["emptyScans"], "each scan finds the keys, or fails")
