#!/usr/bin/env python3
"""A busy client that asks for notices, but isn't moved by one, is handed over in under 5 s (L24).

node-redis with `disableClientInfo` and `useReplicas` has its standby as a replica, and fails on a notice that names that.
Eight tasks share it, and each awaits `SET` on its own key. With --control it doesn't set `useReplicas`.
"""

from harness import *
from streams import Streams

CLIENT = """
const [url, replicas] = process.argv.slice(1), {password} = new URL(url);
let isStopped = false;
process.on('SIGTERM', () => { isStopped = true });
(async () => {
  const options = {rootNodes: [{url}], defaults: {password, disableClientInfo: true}, useReplicas: replicas == 'True'};
  const client = await require('redis').createCluster(options).on('error', () => {}).connect();
  const failures = [], errors = {};
  const note = ({message}) => { failures.push(Date.now()); errors[message] = (errors[message] || 0) + 1 };
  console.log('ready');
  await Promise.all([...'abcdefgh'].map(async key => {
    for (let n = 0; !isStopped; n++) {
      await client.set(key, String(n)).catch(note);
      await new Promise(done => setTimeout(done, 20 * Math.random()));
    }
  }));
  console.log(JSON.stringify({seconds: (failures.at(-1) - failures[0]) / 1000 || 0, errors}));
  process.exit();
})();
"""

with Lab() as lab:
    streams = Streams(lab)
    words = ["node", "-e", CLIENT, streams.url, str("--control" not in sys.argv)]
    lab.children.append(client := subprocess.Popen(words, stdout=subprocess.PIPE))
    assert client.stdout.readline()
    time.sleep(3)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "30s")
    time.sleep(13)
    client.terminate()
    seen = json.loads(client.communicate()[0])
    lab.figure = f"writes failed for {seen['seconds']:.1f} s: {seen['errors']}"
    lab.expect(seen["seconds"] < 5, "its writes work again within 5 s")
