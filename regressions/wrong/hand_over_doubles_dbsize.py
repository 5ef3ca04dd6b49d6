#!/usr/bin/env python3
"""`DBSIZE` "estimates the whole cluster, or gives `UNCERTAIN not run`" (docs/clients.md).

Default clients write, and count 1,000 keys: node-redis with dbSize(), and ioredis by adding up its masters. Their host enters maintenance, three times over.
With --control another host does. An error is fine.
"""

from harness import *

CLIENTS = """
const Redis = require("ioredis"), { createCluster } = require("redis"), { setTimeout: sleep } = require("node:timers/promises");
const url = process.argv[1], { hostname: host, port, password } = new URL(url);
const repeat = async (call) => { for (;;) await call().catch(() => {}), await sleep(10) };
Array.from({ length: 4 }, async () => {
  const io = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
  const node = await createCluster({ rootNodes: [{ url }], defaults: { password } }).on("error", () => {}).connect();
  await io.get("key:0");
  for (const client of [io, node]) repeat(() => client.set(`key:${Math.floor(1000 * Math.random())}`, 1));
  setInterval(() => {
    node.dbSize().then((count) => console.log("node-redis", count), () => {});
    Promise.all(io.nodes("master").map((it) => it.dbsize())).then((counts) => console.log("ioredis", counts.reduce((a, b) => a + b)), () => {}).catch(() => {});
  }, 10);
});
"""
counts = collections.Counter()

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    Client(url).insist([("SET", f"key:{number}", 1) for number in range(1000)], time.monotonic() + 20)
    lab.children.append(subprocess.Popen(["node", "-e", CLIENTS, url], stdout=subprocess.PIPE, text=True))
    threading.Thread(target=counts.update, args=[map(str.strip, lab.children[0].stdout)], daemon=True).start()
    for _ in range(3):
        time.sleep(4)
        choose = min if "--control" in sys.argv else max
        host = choose(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
        lab.ebb("maintenance", host, "--for", "10m")
        lab.ebb("wait", "--hosts", host, "--timeout", "40s")
        lab.ebb("maintenance", host, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "40s")
    lab.figure = f"the counts were {dict(counts)}"
    lab.expect(counts and all(int(line.split()[1]) < 1500 for line in list(counts)), "no count has each key twice")
