#!/usr/bin/env python3
"""Clients of a healthy cluster are served, whatever a neighbour does at a sealed gateway (docs/clients.md).

A probe that was given one gateway's address reads a key there twice a second, with ioredis's plain client on a new connection. That host is in
maintenance. A new cluster client at the same address then makes five calls. --control runs no probe.
"""

from harness import *

CLIENTS = """
const Redis = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const [{ hostname: host, port, password }, sealed] = [new URL(process.argv[1]), process.argv[2]];
const probe = () => { const plain = new Redis({ host, port: sealed, password }); plain.get(`probe:${Date.now()}`).catch((e) => console.error(e.message)).then(() => plain.quit()); };
(async () => {
  if (sealed) setInterval(probe, 500);
  await sleep(3000);
  const [client, calls] = [new Redis.Cluster([{ host, port }], { redisOptions: { password } }), []];
  for (const end = Date.now() + 35000; calls.length < 5 && Date.now() < end; await sleep(700)) {
    const began = Date.now();
    calls.push([await client.incr("count").catch((error) => error.message), Date.now() - began]);
  }
  console.log(JSON.stringify(calls));
  process.exit(0);
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    seed = Client(url := lab.json("endpoint", "db")["url"])
    port = seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2][1]
    links = [Link(("127.0.0.1", port), seed.password) for _ in range(9)]
    host = lab.until(lambda: next((name for name, it in lab.get("hosts").items() if (it["clients"] or 0) >= 9), 0), 15)
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "30s")
    time.sleep(6)
    words = ["node", "-e", CLIENTS, url, "" if "--control" in sys.argv else str(port)]
    calls = json.loads(subprocess.run(words, stdout=subprocess.PIPE, check=True).stdout)
    lab.figure = f"replies and milliseconds: {calls}"
    lab.expect([reply for reply, _ in calls] == [1, 2, 3, 4, 5], "every call is served")
