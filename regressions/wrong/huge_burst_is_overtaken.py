#!/usr/bin/env python3
"""No write of ioredis runs after a later write of its key, even if more are redirected than one pilot holds. It may be refused instead.

Early in a hand-over the client sends 66,000 writes and awaits none. It follows no redirect until it has them all, as if it stood still, and
writes once more before it follows the last. --control sends 60,000.
"""

from streams import *

CLIENT = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]), count = +process.argv[2], calls = [];
const client = new Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const call = () => calls.push(client.append("{k}order", `${calls.length},`).catch((error) => error.message));
let redirects = 0, wake;
const stall = new Promise((done) => (wake = done));
client.handleError = async function (error, ...rest) {
  const number = error.message.startsWith("MOVED") && ++redirects;
  if (!number || number == count) wake();
  await stall;
  if (number == count) call();
  Cluster.prototype.handleError.call(this, error, ...rest);
};
(async () => {
  await client.get("{k}order");
  const { stream } = client.nodes("master")[0];
  stream.cork();
  for (let n = 10; n < count; n++) client.incr(`{k}${n % 100}`).catch(() => {});
  for (let n = 0; n < 10; n++) call();
  console.log("begun");
  await new Promise((done) => process.stdin.resume().on("end", done));
  stream.uncork();
  await Promise.all(calls);
  await calls.at(-1);
  await sleep(1500);
  call();
  process.stdout.write(JSON.stringify([redirects, await Promise.all(calls), await client.get("{k}order")]), () => process.exit());
})();
"""

with Lab() as lab:
    streams, count = Streams(lab), 60_000 if "--control" in sys.argv else 66_000
    words = ["node", "-e", CLIENT, streams.url, str(count)]
    lab.children.append(client := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    assert client.stdout.readline() == "begun\n"
    lab.ebb("maintenance", streams.host, "--for", "10m")
    time.sleep(0.5)
    redirects, replies, value = json.loads(client.communicate(timeout=90)[0])
    order = [int(number) for number in value.split(",")[:-1]]
    wanted = [number for number, reply in enumerate(replies) if isinstance(reply, int)]
    errors = [reply for reply in replies if isinstance(reply, str)]
    lab.figure = f"{redirects} redirects; the last writes ran as {order}, and {len(errors)} were refused"
    lab.expect(redirects >= count, "all are redirected")
    lab.expect(order == wanted, "the writes that succeeded ran once, in their order")
    lab.expect(all(error.startswith("UNCERTAIN not run") for error in errors), "no error leaves a doubt")
    lab.expect(isinstance(replies[-1], int), "it goes on")
