#!/usr/bin/env python3
"""Default ioredis keeps the order of unawaited writes, or fails them, if it computes for 2 s in a hand-over (L3, L26).

Each client appends a number, blocks its event loop, and appends more. The first call's redirect lies unread meanwhile.
The clients begin that at different moments of the hand-over. With --control they wait on a timer instead of blocking.
"""

import itertools

from harness import *
from streams import Streams

CLIENT = """
const [url, delay, blocks] = process.argv.slice(1), {hostname: host, port, password} = new URL(url);
const nap = ms => new Promise(done => setTimeout(done, ms)), key = `list:${delay}`, calls = [];
let hasBegun = false;
process.on('SIGUSR2', () => { hasBegun = true });
(async () => {
  const client = new (require('ioredis').Cluster)([{host, port: +port}], {redisOptions: {password}}).on('error', () => {});
  const append = () => calls.push(client.append(key, `${calls.length} `).catch(() => {}));
  await client.get(key);
  console.log('ready');
  while (!hasBegun) append(), await nap(20);
  await nap(+delay);
  append();
  if (blocks == 'True') Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000); else await nap(2000);
  for (let n = 0; n < 50; n++) append(), await nap(20);
  await Promise.all(calls);
  console.log(await client.get(key));
  process.exit();
})();
"""

with Lab() as lab:
    streams, delays = Streams(lab), ["1800", "2200", "2600", "3000"]
    for delay in delays:
        words = ["node", "-e", CLIENT, streams.url, delay, str("--control" not in sys.argv)]
        lab.children.append(subprocess.Popen(words, stdout=subprocess.PIPE))
    assert all(client.stdout.readline() for client in lab.children)
    time.sleep(1)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    for client in lab.children:
        client.send_signal(signal.SIGUSR2)
    falls = {}
    for delay, client in zip(delays, lab.children):
        numbers = [int(word) for word in client.communicate()[0].split()]
        assert numbers
        falls[delay] = [(first, second) for first, second in itertools.pairwise(numbers) if second <= first]
    lab.figure = f"neighbours that are stored out of order, by each client's delay: {falls}"
    lab.expect(not any(falls.values()), "each client's writes are stored in order")
