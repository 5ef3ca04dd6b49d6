#!/usr/bin/env python3
"""A watch that outlasts a hand-over doesn't pass wrongly, though other callers share its client (docs/clients.md).

--control leaves the maintenance out.
"""

from harness import *

CLIENT = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const url = new URL(process.argv[1]);
const client = new Cluster([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password } });
setInterval(() => client.get("other").catch(() => {}), 30);
const work = async () => {
  await client.watch("watched");
  console.log(await client.incr("watched"));
  await sleep(10000);
  return (await client.multi().get("watched").exec()) ? "passed" : "aborted";
};
work().catch(() => "failed").then((outcome) => { console.log(outcome); process.exit(0); });
"""

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = lab.json("endpoint", "db")["url"]
    lab.children.append(client := subprocess.Popen(["node", "-e", CLIENT, url], text=True, stdout=subprocess.PIPE))
    client.stdout.readline()
    time.sleep(2)
    if "--control" not in sys.argv:
        host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
        lab.ebb("maintenance", host, "--for", "10m")
    lab.figure = client.stdout.readline().strip()
    lab.expect(lab.figure in ["aborted", "failed"], "the transaction doesn't run")
