#!/usr/bin/env python3
"""A watch that ioredis begins just after it has followed a hand-over's redirect either holds or is refused.

The client then loads a map, changes the key, and runs a transaction. With --control it begins the watch only after that map.
"""

from streams import *

CLIENT = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const timer = setInterval(() => client.incr("other"), 400);
const transact = async () => {
  if (process.argv[2] == "late") await sleep(1000);
  await client.watch("key");
  await sleep(1000);
  await client.incr("key");
  return (await client.multi().get("key").exec()) ? "passed" : "aborted";
};
client.once("ready", () => console.log("begun")).handleError = async function (...words) {
  delete client.handleError;
  clearInterval(timer);
  client.handleError(...words);
  const first = await transact().catch((error) => error.message);
  process.stdout.write(JSON.stringify([first, await transact()]), () => process.exit());
};
"""

with Lab() as lab:
    streams = Streams(lab)
    words = ["node", "-e", CLIENT, streams.url, "late" if "--control" in sys.argv else "early"]
    lab.children.append(client := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    assert client.stdout.readline() == "begun\n"
    time.sleep(1)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    first, second = json.loads(client.communicate(timeout=30)[0])
    lab.figure = f"{first}, then {second}"
    lab.expect(first == "aborted" or first.startswith("UNCERTAIN not run"), "the transaction doesn't run")
    lab.expect(second == "aborted", "the next watch holds")
