#!/usr/bin/env python3
"""The manual says that "clients behind one NAT share a gateway", and "a client keeps its gateway until that dies or hands it over" (docs/clients.md).

Default ioredis and node-redis clients are behind a NAT that gives each connection one of its four addresses, as a cloud's does.
The cluster is healthy, and nothing changes. Each client awaits one INCR after another. With --control the NAT has one address.
"""

from harness import *

CLIENTS = """
const Redis = require("ioredis"), { createCluster } = require("redis"), { setTimeout: sleep } = require("node:timers/promises");
const url = process.argv[1], { hostname: host, port, password } = new URL(url), outcomes = {}, end = Date.now() + 25000;
const connect = {
  ioredis: () => new Redis.Cluster([{ host, port: +port }], { redisOptions: { password, socketTimeout: 40000 } }).on("error", () => {}),
  "node-redis": () => createCluster({ rootNodes: [{ url }], defaults: { password } }).on("error", () => {}).connect(),
};
const count = (what) => outcomes[what] = (outcomes[what] ?? 0) + 1;
Promise.all(Object.keys(connect).flatMap((kind) => Array.from({ length: 12 }, async (_, number) => {
  await sleep(500 * number);
  const client = await connect[kind]();
  for (let outcome; Date.now() < end || !count(`${kind}, last call: ${outcome}`); await sleep(50)) {
    const call = client.incr(`${kind}:${number}`).then(() => "ok", (error) => error.message.replace(/\\d+/g, "N").slice(0, 110));
    count(`${kind}: ${outcome = await Promise.race([call, sleep(10000, "no reply in 10 s")])}`);
  }
}))).then(() => process.stdout.write(JSON.stringify(outcomes), process.exit));
"""
GROUP, ADDRESSES = 4242, 1 if "--control" in sys.argv else 4

with Lab() as lab:
    pool = ", ".join(f"{number} : 127.0.0.{5 + number}" for number in range(ADDRESSES))
    rule = f"meta skgid {GROUP} snat to numgen random mod {ADDRESSES} map {{ {pool} }}"
    subprocess.run(
        ["nft", f"table ip nat {{ chain out {{ type nat hook postrouting priority 100; {rule}; }}; }}"], check=True
    )
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    words = ["node", "-e", CLIENTS, lab.json("endpoint", "db")["url"]]
    outcomes = json.loads(subprocess.check_output(words, group=GROUP, timeout=90))
    for outcome in sorted(outcomes.items()):
        lab.say(outcome)
    calls = {what: count for what, count in outcomes.items() if "last call" not in what}
    failed = sum(count for what, count in calls.items() if not what.endswith(": ok"))
    lab.figure = f"{failed} of {sum(calls.values())} calls failed"
    lab.expect(not failed, "every call is served")
