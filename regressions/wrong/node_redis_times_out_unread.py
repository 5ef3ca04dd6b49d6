#!/usr/bin/env python3
"""docs/clients.md: a gateway waits about 30 s for node-redis, and "answers before your library's default timeout".

Every member freezes for 8 s. Meanwhile a default node-redis client sends 3,000 SETs of 10 kB on one hash tag, with Promise.all.
Each must succeed, after a delay.

--control leaves the freeze out.
"""

import subprocess
import sys
import time

from harness import Lab

PROGRAM = """(async () => {
  const url = process.argv[1], client = require('redis').createCluster({rootNodes: [{url}], defaults: {password: new URL(url).password}});
  await client.connect();
  console.log(await client.set('{a}', 'warm'));
  await new Promise(go => process.stdin.once('data', go));
  const value = 'x'.repeat(10000), counts = {};
  for (const it of await Promise.all(Array.from({length: 3000}, (_, n) => client.set('{a}' + n, value).catch(error => error.message))))
    counts[it] = (counts[it] || 0) + 1;
  console.log(JSON.stringify(counts));
  process.exit();
})()"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    node = subprocess.Popen(
        ["node", "-e", PROGRAM, lab.json("endpoint", "db")["url"]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    lab.children.append(node)
    node.stdout.readline()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", *lab.members())
    print("go", file=node.stdin, flush=True)
    time.sleep(8)
    lab.ebb("chaos", "heal")
    lab.figure = node.stdout.readline().strip()
    lab.expect(lab.figure == '{"OK":3000}', "every SET succeeds")
