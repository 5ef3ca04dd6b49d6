#!/usr/bin/env python3
"""Default ioredis clients at one address keep their order in a hand-over, and get no error, though they all send the same call.

Six of them raise one counter, and await no reply. With --control each has a counter of its own.
"""

from streams import *

CLIENT = """
const { Cluster } = require(process.env.IOREDIS ?? "ioredis"), { hostname: host, port, password } = new URL(process.argv[1]), calls = [];
const client = new Cluster([{ host, port: +port }], { redisOptions: { password, ...JSON.parse(process.env.REDIS_OPTIONS ?? "{}") } }).on("error", () => {});
const timer = setInterval(() => calls.push(client.incr(process.argv[2]).catch((error) => error.message)), 5);
client.once("ready", () => console.log("begun"));
process.stdin.resume().on("end", async () => {
  clearInterval(timer);
  process.stdout.write(JSON.stringify(await Promise.all(calls)), () => process.exit());
});
"""

with Lab() as lab:
    streams, keys = Streams(lab), "abcdef" if "--control" in sys.argv else "aaaaaa"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    clients = [subprocess.Popen(["node", "-e", CLIENT, streams.url, key], **pipes) for key in keys]
    lab.children += clients
    assert all(client.stdout.readline() == "begun\n" for client in clients)
    time.sleep(1)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    replies = [json.loads(client.communicate(timeout=30)[0]) for client in clients]
    counts = [[reply for reply in own if isinstance(reply, int)] for own in replies]
    spoilt, total = sum(own != sorted(own) for own in counts), sum(map(len, counts))
    values = Client(streams.url).insist([("GET", key) for key in set(keys)], time.monotonic() + 10)
    lab.figure = f"{spoilt} of 6 lost their order, and {sum(map(len, replies)) - total} calls failed"
    lab.expect(not spoilt, "each reply is higher than the one before")
    if "MAY_REFUSE" in os.environ:
        replies = [[it for it in own if not str(it).startswith("UNCERTAIN not run")] for own in replies]
    lab.expect(counts == replies and sum(map(int, values)) == total, "every call counts once")
