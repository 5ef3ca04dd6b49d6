#!/usr/bin/env python3
"""Two equal calls of ioredis get their replies in order, even if it loads a map between them in a hand-over. One may be refused instead.

The client's INCR is redirected. Before it follows that, it loads a map, as a timer might, and sends the same INCR again.
With --control the second call is INCRBY 2.
"""

from streams import *

CLIENT = """
const { Cluster } = require(process.env.IOREDIS ?? "ioredis"), { hostname: host, port, password } = new URL(process.argv[1]), calls = [];
const client = new Cluster([{ host, port: +port }], { redisOptions: { password, ...JSON.parse(process.env.REDIS_OPTIONS ?? "{}") } }).on("error", () => {});
const call = (step) => calls.push(client.incrby("key", step).catch((error) => error.message)), timer = setInterval(call, 400, 1);
client.once("ready", () => console.log("begun")).handleError = async function (...words) {
  delete client.handleError;
  clearInterval(timer);
  await new Promise((done) => client.refreshSlotsCache(done));
  call(process.argv[2]);
  if (process.env.FOLLOWS_LATE) await calls.at(-1);
  client.handleError(...words);
  process.stdout.write(JSON.stringify(await Promise.all(calls)), () => process.exit());
};
"""

with Lab() as lab:
    streams = Streams(lab)
    words = ["node", "-e", CLIENT, streams.url, "2" if "--control" in sys.argv else "1"]
    lab.children.append(client := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    assert client.stdout.readline() == "begun\n"
    time.sleep(1)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    replies = json.loads(client.communicate(timeout=30)[0])
    counts = [reply for reply in replies if isinstance(reply, int)]
    lab.figure = f"the last replies are {replies[-3:]}"
    lab.expect(counts and counts == sorted(counts), "each reply is higher than the one before")
