#!/usr/bin/env python3
"""A gateway that is isolated hands its clients over in 10 to 15 s (docs/clients.md).

Default ioredis 6 and 5 and node-redis clients write through host e-1, which is then cut off from every other host, though not from
the clients. Within 50 s each must be writing again. --control cuts nothing. Needs root and nft.
"""

from links import *

CLIENT = """
const { setTimeout: sleep } = require("node:timers/promises"), [url, name] = [new URL(process.argv[1]), process.argv[2]];
(async () => {
  const client = name == "redis"
    ? require(name).createCluster({ rootNodes: [{ url: url.href }], defaults: { password: url.password } })
    : new (require(name).Cluster)([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password, socketTimeout: 40000 } });
  if (name == "redis") await client.connect();
  for (;; await sleep(20)) console.log(await client.incr(name).then(() => "ok", (error) => error.message));
})();
"""
CLIENTS_GROUP = 4321

with Lab() as lab:
    far, outcomes = FarHost(lab), {name: [] for name in ("ioredis", "ioredis-5", "redis")}
    far.attract_clients(lab.url)
    for name, lines in outcomes.items():
        words = ["node", "-e", CLIENT, lab.url, name]
        lab.children.append(child := subprocess.Popen(words, stdout=subprocess.PIPE, text=True, group=CLIENTS_GROUP))
        threading.Thread(target=lines.extend, args=[map(str.strip, child.stdout)], daemon=True).start()
    lab.expect(lab.until(lambda: all(it.count("ok") > 50 for it in outcomes.values()), 20), "all write at first")
    far.filter(f"meta skgid {CLIENTS_GROUP} accept; ip daddr {FAR} drop", hook="output")
    time.sleep(2)
    for lines in outcomes.values():
        lines.clear()
    began, moved = time.monotonic() - 2, {}
    while len(moved) < len(outcomes) and (age := time.monotonic() - began) < 50:
        moved = {name: round(age) for name, lines in outcomes.items() if "ok" in lines} | moved
        time.sleep(0.2)
    for name, lines in outcomes.items():
        lab.expect(name in moved, f"{name} writes again: {dict(collections.Counter(lines))}")
    lab.figure = f"seconds until each wrote again: {moved}"
    run("nft add table ip cut && nft delete table ip cut")
