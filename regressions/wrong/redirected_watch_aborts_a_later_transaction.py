#!/usr/bin/env python3
"""A command that gets `MOVED` or `READONLY` has not run, and only a watch aborts a transaction (docs/clients.md).

`ebb rebalance` redirects ioredis's `WATCH`. It follows, and ends that transaction at the new gateway. Later a maintenance sends it back,
and it runs a transaction with no watch. --control redirects a `GET` instead.
"""

from harness import *

CLIENT = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const [url, first] = [new URL(process.argv[1]), process.argv[2]];
let phase = "watch";
require("readline").createInterface({ input: process.stdin }).on("line", (line) => (phase = line));
const work = async (key, at) => {
  const client = new Cluster([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password } });
  for (; phase == "watch"; await sleep(300)) {
    await client[first](key).catch(() => {});
    await client.multi().incr(key).exec().catch(() => {});
  }
  for (; phase == "read"; await sleep(100)) await client.get(key);
  // Half of them write a key that nobody has ever watched.
  return client.multi().set(at % 2 ? `{${key}}other` : "elsewhere", 1).exec().catch((error) => error.message);
};
Promise.all([..."abcd"].map(work)).then((replies) => { console.log(JSON.stringify(replies)); process.exit(0); });
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    seed = Client(url := lab.json("endpoint", "db")["url"])
    gateway = lambda: seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2][1]
    best = gateway()
    links = [Link(("127.0.0.1", best), seed.password) for _ in range(9)]
    host = lab.until(lambda: next((name for name, it in lab.get("hosts").items() if (it["clients"] or 0) >= 9), 0), 15)

    def seal():
        lab.ebb("maintenance", host, "--for", "10m")
        lab.ebb("wait", "--hosts", host, "--timeout", "30s")

    seal()
    words = ["node", "-e", CLIENT, url, "get" if "--control" in sys.argv else "watch"]
    lab.children.append(node := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    time.sleep(3)
    lab.ebb("maintenance", host, "--for", "0s")
    lab.expect(lab.until(lambda: gateway() == best, 20), "maps name the first gateway again")
    time.sleep(3)
    lab.ebb("rebalance", "db")
    time.sleep(10)
    print("read", file=node.stdin, flush=True)
    time.sleep(1)
    seal()
    time.sleep(3)
    replies = json.loads(node.communicate("write\n")[0])
    lab.figure = json.dumps(replies)
    lab.expect(replies == [[[None, "OK"]]] * 4, "every transaction with no watch runs")
