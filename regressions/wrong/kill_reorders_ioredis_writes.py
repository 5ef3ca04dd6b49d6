#!/usr/bin/env python3
"""A gateway that closes a connection on purpose keeps its client's writes in their order (docs/guarantees.md, Linearizable).

Default ioredis pushes a rising number on a list every 2 ms, and awaits none. `CLIENT KILL` closes its connection ten times. The
library resends the calls that the close cut off, behind later ones. The list must rise. With --control nothing is closed.
"""

import itertools

from harness import *
from own_gateways import OwnGateway, make_token, small_cluster

STREAM = """
const url = new URL(process.argv[1]), options = { redisOptions: { password: url.password, socketTimeout: 40000 } };
const client = new (require("ioredis").Cluster)([{ host: url.hostname, port: +url.port }], options).on("error", () => {});
let last = 0;
client.once("ready", () => setInterval(() => {
  const number = ++last;
  client.rpush("list", number).then(() => console.log(number), () => {});
}, 2));
"""

with Lab() as lab:
    small_cluster(lab)
    gateway, acknowledged = OwnGateway(lab, make_token(lab, "app")).start(), set()
    lab.children.append(node := subprocess.Popen(["node", "-e", STREAM, gateway.url], stdout=subprocess.PIPE))
    threading.Thread(target=lambda: [acknowledged.add(int(line)) for line in node.stdout], daemon=True).start()
    time.sleep(3)
    for _ in range(10):
        if "--control" not in sys.argv:
            Client(gateway.url, 10).call("CLIENT", "KILL", "TYPE", "normal")
        time.sleep(1)
    node.kill()
    pushed = [it for it in map(int, Client(lab.url, 10).call("LRANGE", "list", 0, -1)) if it in acknowledged]
    falls = [pair for pair in itertools.pairwise(pushed) if pair[0] >= pair[1]]
    lab.expect(len(pushed) > 1000 and not falls, "the acknowledged writes ran in their order")
    lab.figure = f"{len(falls)} falls among {len(pushed)} acknowledged writes: {falls[:4]}"
