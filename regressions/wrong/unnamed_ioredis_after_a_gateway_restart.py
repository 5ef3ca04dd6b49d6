#!/usr/bin/env python3
"""One client's commands on a key keep their order, and its scan of every node has every key (docs/guarantees.md,
docs/clients.md). That must hold again once the cluster is healthy, after a gateway restarted under an idle ioredis.

The client doesn't name itself: ioredis 5.6.1 with default settings (point $NODE_PATH at it), or a newer one with
`disableClientInfo`, which 5.6.1 ignores. It sends SET, SET and GET on one key without waiting in between, as Node.js programs
do. One round is allowed for finding the gateway again. Needs `node`, with ioredis in $NODE_PATH.
With --control no gateway restarts.
"""

import json
import os
import subprocess
import sys
import time

from harness import *

CLIENT = """
const {Cluster} = require('ioredis'), url = new URL(process.argv[1]);
const client = new Cluster([{host: url.hostname, port: +url.port}], {redisOptions: {password: url.password, disableClientInfo: true}});
client.on('error', () => {});
require('readline').createInterface({input: process.stdin}).on('line', async round => {
  let staleReads = 0, lostWrites = 0, scanned = new Set();
  for (let n = 0; n < 1000; n++) {
    const key = `order:${n}`, last = `${round} paid`;
    const [, , seen] = await Promise.all([client.set(key, `${round} pending`), client.set(key, last), client.get(key)]);
    staleReads += seen !== last;
    lostWrites += await client.get(key) !== last;
  }
  for (const node of client.nodes('master'))
    for await (const page of node.scanStream({count: 1000})) page.forEach(key => scanned.add(key));
  console.log(JSON.stringify({staleReads, lostWrites, scanned: scanned.size}));
});
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--ports", free_ports(30))
    lab.create(members=5)
    node = subprocess.Popen(
        ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    lab.children.append(node)

    def play(round):
        print(round, file=node.stdin, flush=True)
        outcome = json.loads(node.stdout.readline())
        lab.say(f"round {round}: {outcome}")
        return outcome

    sound = {"staleReads": 0, "lostWrites": 0, "scanned": 1000}
    lab.expect(play(1) == sound, "all is well at first")
    if "--control" not in sys.argv:
        own = f"internal gateway {lab.home}/hosts/{lab.get('pods')['db-1']['host']}/"
        lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
        os.kill(next(int(line.split()[0]) for line in lines if own in line), 9)
    time.sleep(3)
    lab.converges(30, 5)
    play(2)
    time.sleep(15)
    outcome = play(3)
    lab.figure = f"of 1000 keys, 20 s after the restart: {outcome}"
    lab.expect(outcome == sound, "each key ends with its later value, which the read saw, and the scan has every key")
