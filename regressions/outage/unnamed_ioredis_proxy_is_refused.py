#!/usr/bin/env python3
"""A healthy cluster serves a client with no cluster support that logs in as `proxy` (docs/clients.md).

Plain ioredis 6 with `disableClientInfo` opens up to 10 connections. On each, for 8 s, it starts three SETs of 1 KB every millisecond or so,
as a server with many users does, one connection after the other. None may fail. --control leaves the name on.
"""

from harness import *

CLIENT = """
const Redis = require('ioredis'), url = new URL(process.argv[1]), sleep = ms => new Promise(done => setTimeout(done, ms));
(async () => {
  const outcomes = [], value = 'x'.repeat(1000);
  for (let round = 0; round < 10 && !outcomes.some(it => it.failed); round++) {
    const client = new Redis({host: url.hostname, port: +url.port, username: 'proxy', password: url.password,
                              disableClientInfo: process.argv[2] == 'unnamed'});
    await client.ping();
    const outcome = {ok: 0, failed: 0}, calls = [];
    for (const end = Date.now() + 8000; Date.now() < end; await sleep(1))
      for (const key of ['a', 'b', 'c'])
        calls.push(client.set(key, value).then(() => outcome.ok++, error => (outcome.failed++, outcome.error = error.message)));
    await Promise.all(calls);
    outcomes.push(outcome);
    client.disconnect();
  }
  console.log(JSON.stringify(outcomes));
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    words = [lab.json("endpoint", "db")["url"], "named" if "--control" in sys.argv else "unnamed"]
    outcomes = json.loads(subprocess.run(["node", "-e", CLIENT, *words], stdout=subprocess.PIPE).stdout)
    lab.figure = f"{len(outcomes)} connections, the last with {outcomes[-1]}"
    lab.expect(not any(outcome["failed"] for outcome in outcomes), "no SET is refused")
