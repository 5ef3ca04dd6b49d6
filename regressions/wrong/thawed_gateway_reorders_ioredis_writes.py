#!/usr/bin/env python3
"""A pipeline keeps each key's order through any outage (docs/guarantees.md, Linearizable), and `ebb gateway` is for clients
that "send writes without awaiting them" (docs/local-gateway.md). The manual's exceptions are a gateway that dies, restarts
or is isolated, a frozen client, and a library that goes to another gateway.

Default ioredis pushes a rising number on a list every 2 ms, and awaits none. Its only gateway is paused for 6 s, three
times. The library never times out, and the client never stands still. The list must rise. With --control the pauses last 3 s.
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
    for _ in range(3):
        time.sleep(5)
        gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(3 if "--control" in sys.argv else 6)
        gateway.process.send_signal(signal.SIGCONT)
    time.sleep(6)
    node.kill()
    pushed = [it for it in map(int, Client(lab.url, 10).call("LRANGE", "list", 0, -1)) if it in acknowledged]
    falls = [pair for pair in itertools.pairwise(pushed) if pair[0] >= pair[1]]
    lab.expect(len(pushed) > 1000 and not falls, "the acknowledged writes ran in their order")
    lab.figure = f"{len(falls)} falls among {len(pushed)} acknowledged writes: {falls[:4]}"
