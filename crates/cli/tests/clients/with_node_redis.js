// Answers each line of standard input as with_ioredis.js does, with the package `redis`.
const readline = require("node:readline");
const { createCluster } = require("redis");

const url = new URL(process.env.EBB_URL);
// The URL's password is used only for the first node.
const options = { rootNodes: [{ url: url.href }], defaults: { password: url.password } };
const client = createCluster(options);
client.on("error", () => {});

async function count(key) {
  const lone = await client.incr(key);
  const pipeline = await client.multi().incr(key).incr(key).execAsPipeline();
  const transaction = await client.multi().incr(key).incr(key).exec();
  const together = await Promise.all([client.incr(key), client.incr(`${key}:other`)]);
  return [lone, ...pipeline, ...transaction, ...together].join(" ");
}

(async () => {
  await client.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(await count(line.split(" ")[1]).catch((error) => `failed: ${error.message}`));
  }
  client.destroy();
})();
