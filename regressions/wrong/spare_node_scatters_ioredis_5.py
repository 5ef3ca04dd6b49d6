#!/usr/bin/env python3
"""One client's commands on a key keep their order (docs/guarantees.md), and ioredis 5.6 with default settings works through
hand-overs and the loss of its gateway (docs/clients.md). That must at least hold again once the cluster is healthy.

A member is replaced, and `ebb rebalance` moves the busy client. Later, while it is at rest, its new gateway's host
has a short maintenance. No process dies. Long afterwards it sends SET, SET and GET on each of 500 keys, without waiting in between.
--control leaves the maintenance out. With RESTART=1 the gateway crashes and restarts instead.
"""

from streams import *

CLIENT = """
const { Cluster } = require("ioredis-5"), { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
let timer;
require("readline").createInterface({ input: process.stdin }).on("line", async line => {
  let staleReads = 0, lostWrites = 0;
  clearInterval(timer);
  if (line == "work") timer = setInterval(() => client.get("other").catch(() => {}), 50);
  for (let n = 0; line.startsWith("check") && n < 500; n++) {
    const key = `${line}:${n}`;
    try {
      const [, , seen] = await Promise.all([client.set(key, "pending"), client.set(key, "paid"), client.get(key)]);
      staleReads += seen != "paid";
      lostWrites += await client.get(key) != "paid";
    } catch {}
  }
  const ports = role => client.nodes(role).map(node => node.options.port);
  console.log(JSON.stringify({ staleReads, lostWrites, masters: ports("master"), replicas: ports("slave") }));
});
"""
port_in = lambda path: json.loads(path.read_text())["clusters"]["db"]["port"]

with Lab() as lab:
    streams, pipe = Streams(lab), subprocess.PIPE
    lab.children.append(
        node := subprocess.Popen(["node", "-e", CLIENT, streams.url], stdin=pipe, stdout=pipe, text=True)
    )

    def tell(line):
        print(line, file=node.stdin, flush=True)
        lab.say(f"{line}: {(outcome := json.loads(node.stdout.readline()))}")
        return outcome

    tell("check-first"), tell("work")
    lab.ebb("replace", "db", next(name for name, member in lab.members().items() if member["host"] == streams.host))
    lab.ebb("wait", "db", "--timeout", "40s")
    time.sleep(3)
    lab.ebb("rebalance", "db")
    time.sleep(5)
    [port] = tell("rest")["masters"]
    [host] = [path.parts[-3] for path in lab.home.glob("hosts/*/gateway/served.json") if port_in(path) == port]
    time.sleep(5)
    if "RESTART" in os.environ:
        lab.ebb("chaos", "kill", f"{host}/gateway")
    elif "--control" not in sys.argv:
        lab.ebb("maintenance", host, "--for", "10m")
        lab.ebb("wait", "--hosts", host, "--timeout", "30s")
        time.sleep(2)
        lab.ebb("maintenance", host, "--for", "0s")
    lab.ebb("wait", "db", "--timeout", "30s")
    time.sleep(5)
    # One round is allowed for finding a gateway again.
    tell("check-soon")
    time.sleep(int(os.environ.get("SECONDS_AFTER", 10)))
    outcome = tell("check-later")
    lab.figure = (
        f"of 500 keys, {outcome['lostWrites']} ended as `pending`, and {outcome['staleReads']} reads were stale"
    )
    lab.expect(
        not outcome["lostWrites"] and not outcome["staleReads"],
        "each key ends with its later value, which the read saw",
    )
