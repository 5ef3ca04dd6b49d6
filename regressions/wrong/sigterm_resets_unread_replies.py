#!/usr/bin/env python3
"""A gateway answers a writer's started requests before it closes the connection for `SIGTERM` (docs/clients.md, When a machine dies).

A default ioredis service handles batches of orders: it computes for 20 ms on each, and counts it without awaiting the reply. So it
reads replies every 300 ms. Its gateway gets `SIGTERM` four times. With --control the connection is ended by `CLIENT KILL` instead.
"""

from harness import *
from rebuilds import as_library, gateways, pid_of

CLIENT = """
const { Cluster } = require("ioredis"), { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Cluster([{ host, port: +port }], { redisOptions: { password, socketTimeout: 40000 } }).on("error", () => {});
const compute = ms => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms), outcome = { calls: 0, failed: 0 };
let isOver = false;
process.stdin.resume().on("end", () => isOver = true);
(async () => {
  while (!isOver)
    await Promise.all(Array.from({ length: 15 }, () => (compute(20), client.incr(`order:${outcome.calls++}`).catch(() => outcome.failed++))));
  process.stdout.write(JSON.stringify(outcome), () => process.exit());
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, pipe = lab.json("endpoint", "db")["url"], subprocess.PIPE
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    every = gateways(lab)
    lab.children.append(node := subprocess.Popen(["node", "-e", CLIENT, lab.url], stdin=pipe, stdout=pipe))
    for _ in range(4):
        time.sleep(4 + random.random())
        gateway = next(it for it in every if b"cmd=incr" in as_library(lab, it).call("CLIENT", "LIST"))
        if "--control" in sys.argv:
            as_library(lab, gateway).call("CLIENT", "KILL", "USER", "default")
        else:
            os.kill(pid_of(lab, gateway), signal.SIGTERM)
    time.sleep(3)
    outcome = json.loads(node.communicate(timeout=40)[0])
    counts = Client(lab.url).insist([("GET", f"order:{n}") for n in range(outcome["calls"])], time.monotonic() + 10)
    twice = sum(int(count or 0) > 1 for count in counts)
    lab.figure = f"{twice} orders counted twice: {outcome}"
    lab.expect(outcome["calls"] and not twice, "no increment counts twice")
