#!/usr/bin/env python3
# Expected to fail
"""A client that changes its gateway keeps each key's order (docs/guarantees.md). Of one that is idle in a hand-over,
docs/clients.md says only that its connection is closed.

Default ioredis 6.2 clients, which were given a gateway from `ebb endpoint --all`, are at rest while their gateway's host enters
maintenance. The host stays on. Ten seconds later each sends a transaction that sets a key to `pending`, and straight behind it a
SET to `paid`. --control leaves the maintenance out.
"""

from streams import *

CLIENT = """
const { Cluster } = require("ioredis"), { hostname: host, password } = new URL(process.argv[1]), port = +process.argv[2];
const clients = Array.from({ length: 10 }, () => new Cluster([{ host, port }], { redisOptions: { password } }).on("error", () => {}));
Promise.all(clients.map(client => client.get("other"))).then(() => console.log("begun"));
process.stdin.resume().on("end", async () => {
  const outcome = { paid: 0, pending: 0, failed: 0 };
  for (const [number, client] of clients.entries()) {
    const key = `order:${number}`;
    const replies = await Promise.allSettled([client.multi().set(key, "pending").exec(), client.set(key, "paid")]);
    outcome[replies.some(reply => reply.reason) ? "failed" : await client.get(key)]++;
  }
  process.stdout.write(JSON.stringify(outcome), () => process.exit());
});
"""

with Lab() as lab:
    streams, pipe = Streams(lab), subprocess.PIPE
    words = ["node", "-e", CLIENT, streams.url, str(streams.ports[streams.standby])]
    lab.children.append(node := subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True))
    assert node.stdout.readline() == "begun\n"
    time.sleep(4)
    if "--control" not in sys.argv:
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(10)
    outcome = json.loads(node.communicate(timeout=30)[0])
    lab.figure = f"the keys ended as {outcome}"
    lab.expect(not outcome["pending"], "each key has the later of its two acknowledged values")
