#!/usr/bin/env python3
"""If a client "is moved to another gateway, or its connection is reset or closed by the gateway, an EXEC within a day aborts or
gets UNCERTAIN not run" (docs/clients.md).

Default valkey-glide and ioredis 5.6 are connected while the cluster shrinks. Later each watches a balance of 100. Their gateway's
host is retired, and switched off once that is safe. Another client adds 1000, and then each runs its transaction, which sets
the balance to 90. --control leaves the shrink out, so that their standby is still in the map.
"""

import asyncio

import glide
from harness import *

NODE = """
const { Cluster } = require("ioredis-5"), { hostname: host, password } = new URL(process.argv[1]);
const client = new Cluster([{ host, port: +process.argv[2] }], { redisOptions: { password } }).on("error", () => {});
client.get("ioredis").then(console.log);
process.stdin.on("data", () => client.watch("ioredis").then(console.log));
process.stdin.on("end", () => client.multi().set("ioredis", 90).exec().catch(error => error.message)
  .then(reply => process.stdout.write(JSON.stringify(reply), () => process.exit())));
"""


async def main(lab):
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=1")
    lab.create(members=9, shards=10)
    other, pipe = Client(url := lab.json("endpoint", "db")["url"]), subprocess.PIPE
    assert lab.until(lambda: len(other.link(other.seed).call("CLUSTER", "GATEWAYS")) == 9, 20)
    time.sleep(2)
    hosts = {
        json.loads(path.read_text())["clusters"]["db"]["port"]: path.parts[-3]
        for path in lab.home.glob("hosts/*/gateway/served.json")
    }
    clients_map = lambda: [node[1] for node in other.link(other.seed).call("CLUSTER", "SLOTS")[0][2:]]
    keys, before = ["glide", "ioredis"], clients_map()
    other.insist([("SET", key, 100) for key in keys], time.monotonic() + 10)

    glide.Logger.init(glide.LogLevel.OFF)
    nodes, login = [glide.NodeAddress(*other.seed)], glide.ServerCredentials(other.password)
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(nodes, credentials=login))
    lab.children.append(
        node := subprocess.Popen(["node", "-e", NODE, url, str(before[0])], stdin=pipe, stdout=pipe, text=True)
    )
    assert node.stdout.readline() == "100\n"
    if "--control" not in sys.argv:
        lab.ebb("scale", "db", "--members", 5)
        lab.ebb("wait", "db", "--timeout", "60s")
    await asyncio.sleep(5)

    print(file=node.stdin, flush=True)
    assert await client.watch(["glide"]) == "OK" and node.stdout.readline() == "OK\n"
    lab.ebb("retire", hosts[before[0]])
    lab.ebb("wait", "--hosts", hosts[before[0]], "--timeout", "60s")
    lab.ebb("chaos", "down", hosts[before[0]])
    lab.say(
        f"gateway and standby were {[hosts[port] for port in before]}, and are {[hosts[port] for port in clients_map()]}"
    )
    await asyncio.sleep(2)
    assert [Client(url).call("INCRBY", key, 1000) for key in keys] == [1100, 1100]

    try:
        lab.say(f"valkey-glide: {await client.exec(glide.ClusterBatch(True).set('glide', '90'), True)}")
    except glide.GlideError as error:
        lab.say(f"valkey-glide: {error}")
    lab.say(f"ioredis: {node.communicate(timeout=30)[0]}")
    await client.close()
    balances = {key: int(Client(url).call("GET", key)) for key in keys}
    lab.figure = f"the balances are {balances}"
    lab.expect(set(balances.values()) == {1100}, "neither transaction ran")


with Lab() as lab:
    asyncio.run(main(lab))
