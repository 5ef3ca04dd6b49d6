#!/usr/bin/env python3
"""ioredis runs no transaction unwatched after its connection is cut, if its gateway lives (docs/clients.md).

Each client changes the key that it watches. Its connection then ends by `CLIENT KILL` or by a reset, as a cluster client and as the user `proxy`.
A client that closes its connection itself must not stop the next one's transaction, which only reads.
"""

from streams import *

CLIENT = """
const Redis = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, password } = new URL(process.argv[1]), [port, user, end] = process.argv.slice(2), key = user + end;
const plain = () => new Redis({ host, port: +port, username: "proxy", password });
const connect = () => (user == "proxy" ? plain() : new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } })).on("error", () => {});
(async () => {
  let client = connect();
  const exec = () => client.multi().get(key).exec().then((replies) => (replies ? "passed" : "aborted"), () => "failed");
  await client.watch(key).then(() => client.incr(key));
  const node = user == "proxy" ? client : client.nodes("master")[0];
  if (end == "kill") await plain().client("KILL", "ID", await node.client("ID"));
  else if (end == "reset") node.stream.resetAndDestroy();
  else client = (await client[end](), connect());
  await sleep(300);
  console.log(await exec(), await exec());
  process.exit(0);
})();
"""

with Lab() as lab:
    streams, outcomes = Streams(lab), {}
    for user in ["default", "proxy"]:
        for end in ["kill", "reset", "quit", "disconnect"]:
            words = ["node", "-e", CLIENT, streams.url, str(streams.ports[streams.host]), user, end]
            first, second = subprocess.check_output(words, text=True, timeout=30).split()
            outcomes[f"{user} {end}"] = first
            lab.expect((first == "passed") == (end in ["quit", "disconnect"]), f"{user}, {end}: the first {first}")
            lab.expect(second == "passed", f"{user}, {end}: the next transaction runs")
    lab.figure = f"passed after: {[case for case, outcome in outcomes.items() if outcome == 'passed']}"
