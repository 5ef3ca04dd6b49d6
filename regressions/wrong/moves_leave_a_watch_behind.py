#!/usr/bin/env python3
"""However Ebb moves ioredis between its WATCH and its EXEC, the transaction doesn't run unwatched (docs/clients.md).

Each client changes the key that it watches. One is idle while its host is sealed and switched off, and so is one that a load balancer serves
as the user `proxy`. The third loads a map when that host is back. Its next transaction must run. --control leaves the moves out.
"""

from streams import *

CLIENT = """
const Redis = require("ioredis"), { hostname: host, port, password } = new URL(process.argv[1]), [key, ...ports] = process.argv.slice(2);
const client = ports.length ? new Redis({ host, port: +ports[0], username: "proxy", password }) : new Redis.Cluster([{ host, port }], { redisOptions: { password } });
client.on("error", () => {}).on("close", () => (client.options.port = +ports[1]));
const exec = () => client.multi().get(key).exec().then((replies) => (replies ? "passed" : "aborted"), () => "failed");
client.watch(key).then(() => client.incr(key)).then(console.log);
process.stdin.resume().on("end", async () => {
  if (key == "reloading") await new Promise((done) => client.refreshSlotsCache(done));
  console.log(await exec(), await exec());
  process.exit(0);
});
"""


def start(key, *ports):
    words = ["node", "-e", CLIENT, streams.url, key, *map(str, ports)]
    lab.children.append(client := subprocess.Popen(words, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert client.stdout.readline()
    return key, client


def finish(key, client):
    first, second = outcomes[key] = client.communicate(timeout=30)[0].split()
    lab.expect(first != "passed", f"{key}: the transaction doesn't run")
    lab.expect(second == "passed", f"{key}: the next does")


with Lab() as lab:
    streams, outcomes, moves = Streams(lab), {}, "--control" not in sys.argv
    other = min(streams.ports.keys() - {streams.host, streams.standby})
    clients = [start("idle"), start("proxied", streams.ports[streams.host], streams.ports[other])]
    if moves:
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
        lab.ebb("chaos", "down", streams.host)
    for client in clients:
        finish(*client)
    client = start("reloading")
    if moves:
        lab.ebb("chaos", "revive", streams.host)
        lab.ebb("maintenance", streams.host, "--for", "0s")
        streams.await_gateways()
    finish(*client)
    lab.figure = str(outcomes)
