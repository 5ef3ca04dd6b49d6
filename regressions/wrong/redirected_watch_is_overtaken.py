#!/usr/bin/env python3
"""`EXEC` aborts if a watched key was written (docs/clients.md), and a client that changes its gateway keeps each key's order.

node-redis clients with `RESP: 2` are at rest while their gateway's host enters maintenance. Each then calls WATCH, and a moment later,
without awaiting it, GET or SET. The moment is when its new map has loaded. After a GET another client writes the key. So every
EXEC must abort or fail. --control leaves the maintenance out.
"""

from streams import *

NODE = """
const { createCluster } = require("redis"), { setImmediate: turn } = require("node:timers/promises");
const { execFileSync } = require("node:child_process");
const url = process.argv[1], { hostname, port, password } = new URL(url), outcome = { GET: 0, SET: 0, stopped: 0 };
const settings = { RESP: 2, rootNodes: [{ url }], defaults: { password } };
const rival = (...words) =>
  execFileSync("valkey-cli", ["-h", hostname, "-p", port, "--user", "proxy", "--pass", password, "--no-auth-warning", ...words]);
async function work(client, key, command) {
  const node = () => client.slots[0]?.master.address, first = node();
  let isAnswered = false;
  const watch = client.sendCommand(key, false, ["WATCH", key]).catch(String).finally(() => (isAnswered = true));
  while (!isAnswered && (node() ?? first) === first) await turn();
  if (command === "SET") await client.set(key, 50);
  else if ((await client.get(key)) !== null || `${rival("SET", key, 50)}`.trim() !== "OK") process.exit(1);
  if ((await watch) !== "OK") throw Error("no watch");
  await client.multi().set(key, 1).exec();
  return command;
}
Promise.all(Array.from({ length: 20 }, () => createCluster(settings).on("error", () => {}).connect())).then(clients => {
  console.log("begun");
  process.stdin.resume().on("end", async () => {
    for (const [n, client] of clients.entries()) outcome[await work(client, `key:${n}`, n % 2 ? "SET" : "GET").catch(() => "stopped")]++;
    process.stdout.write(JSON.stringify(outcome), () => process.exit());
  });
});
"""

with Lab() as lab:
    streams, pipe = Streams(lab), subprocess.PIPE
    lab.children.append(node := subprocess.Popen(["node", "-e", NODE, streams.url], stdin=pipe, stdout=pipe, text=True))
    assert node.stdout.readline() == "begun\n"
    time.sleep(4)
    if "--control" not in sys.argv:
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(8)
    outcome = json.loads(node.communicate(timeout=60)[0])
    lab.figure = f"of 10 each, EXEC ran over {outcome['GET']} writes of another client, and {outcome['SET']} of its own"
    lab.expect(outcome["stopped"] == 20, "every EXEC aborts or fails")
