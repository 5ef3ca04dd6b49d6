#!/usr/bin/env python3
"""A hand-over doesn't come between a WATCH and its EXEC (docs/clients.md).

ioredis would follow the redirect of a command between them, and run the transaction at the next gateway with no watch. Eight of its
clients change the keys that they watch, while their gateway's host enters maintenance, four times. --control leaves the maintenance out.
"""

from harness import *

CLIENTS = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const url = new URL(process.argv[1]);
const counts = { passed: 0, aborted: 0 };
let stopping = false;
process.stdin.on("end", () => (stopping = true)).resume();
const work = async (key) => {
  const client = new Cluster([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password } });
  while (!stopping) {
    await sleep(Math.random() * 30);
    await client.watch(key);
    await client.incr(key);
    await sleep(Math.random() * 30);
    counts[(await client.multi().get(key).exec()) ? "passed" : "aborted"] += 1;
  }
};
Promise.all([..."abcdefgh"].map(work)).then(() => { console.log(JSON.stringify(counts)); process.exit(0); });
"""

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url, pipes = lab.json("endpoint", "db")["url"], dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    lab.children.append(clients := subprocess.Popen(["node", "-e", CLIENTS, url], **pipes))
    for _ in range(4):
        time.sleep(3)
        host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
        if "--control" not in sys.argv:
            lab.ebb("maintenance", host, "--for", "10m")
            lab.ebb("wait", "--hosts", host, "--timeout", "30s")
            lab.ebb("maintenance", host, "--for", "0s")
    counts = json.loads(clients.communicate()[0])
    lab.expect(counts["aborted"] > 100 and counts["passed"] == 0, "every transaction aborts")
    lab.figure = str(counts)
