// Answers the lines that enduring.rs describes, with ioredis or node-redis.
const readline = require("node:readline");

const url = new URL(process.env.EBB_URL);
const isIoredis = process.argv[2] === "ioredis";
const { hostname: host, password } = url;
const client = isIoredis
  ? new (require("ioredis").Cluster)([{ host, port: Number(url.port) }], { redisOptions: { password } })
  : require("redis").createCluster({ rootNodes: [{ url: url.href }], defaults: { password } });
client.on("error", () => {});

async function scan() {
  const found = new Set();
  for (const node of isIoredis ? client.nodes("master") : client.masters) {
    const pages = isIoredis
      ? node.scanStream({ match: "kept:*", count: 100 })
      : (await client.nodeClient(node)).scanIterator({ MATCH: "kept:*", COUNT: 100 });
    for await (const keys of pages) keys.forEach((key) => found.add(key));
  }
  return found.size;
}

async function increment(count, keys) {
  const sender = isIoredis ? client.pipeline() : client;
  const sent = Array.from({ length: count }, (_, place) => keys[place % keys.length]).flatMap((key) => [
    sender.incr(key),
    sender.set(`${key}:padding`, "x".repeat(1000)),
  ]);
  const replies = isIoredis
    ? (await sender.exec()).map(([error, reply]) => error?.message ?? reply)
    : await Promise.all(sent.map((reply) => reply.catch((error) => error.message)));
  return replies.filter((_, place) => place % 2 === 0).map((reply) => String(reply).slice(0, 17));
}

(async () => {
  await (isIoredis ? client.ping() : client.connect());
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [first, ...keys] = line.split(" ");
    const answer = first === "scan" ? scan() : increment(Number(first), keys);
    console.log(await answer.then(String, (error) => `failed: ${error.message}`));
  }
  process.exit();
})();
