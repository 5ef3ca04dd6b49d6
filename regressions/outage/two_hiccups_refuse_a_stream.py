#!/usr/bin/env python3
"""Requests past a connection's window wait, and are refused only by a gateway that is full (docs/clients.md).

Plain ioredis with `disableClientInfo`, as the user `proxy`, keeps 10,000 small INCRs under way for 25 s, and then 30,000. Each sync takes 50 ms.
The endpoint stands still for 0.15 s each second, as on a busy machine. None may fail. --control leaves the pauses out, and NAMED=1 leaves the name on.
"""

from harness import *

CLIENT = """
const Redis = require('ioredis'), url = new URL(process.argv[1]);
(async () => {
  const client = new Redis({host: url.hostname, port: +url.port, username: 'proxy', password: url.password,
                            disableClientInfo: !process.env.NAMED});
  await client.get('first');
  const outcome = {ok: 0, failed: 0}, end = Date.now() + 25000;
  await Promise.all(Array.from({length: +process.argv[2]}, async (_, n) => {
    while (Date.now() < end)
      await client.incr('key:' + n).then(() => outcome.ok++, error => (outcome.failed++, outcome.error = error.message));
  }));
  console.log(JSON.stringify(outcome));
  client.disconnect();
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.ebb("chaos", "slow", *lab.members(), "--disk", "50ms")
    url = lab.json("endpoint", "db")["url"]
    for under_way in ["10000", "30000"]:
        node = subprocess.Popen(["node", "-e", CLIENT, url, under_way], stdout=subprocess.PIPE)
        lab.children.append(node)
        for _ in range(0 if "--control" in sys.argv else 24):
            time.sleep(0.8)
            lab.ebb("chaos", "freeze", "endpoint")
            time.sleep(0.15)
            lab.ebb("chaos", "thaw", "endpoint")
        outcome = json.loads(node.communicate()[0])
        lab.figure = str(outcome)
        lab.expect(not outcome["failed"], "no INCR is refused")
