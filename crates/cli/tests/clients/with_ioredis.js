// Sets each key that arrives on standard input, reads it back, and prints `ok` or what went wrong.
// For `count KEY` it prints the replies to the round that counting.rs describes.
const readline = require("node:readline");
const { Cluster } = require("ioredis");

const url = new URL(process.env.EBB_URL);
const options = { redisOptions: { username: url.username, password: url.password } };
if (process.argv[2] === "safe") {
  // The settings in docs/clients.md.
  options.retryDelayOnFailover = 0;
  options.slotsRefreshInterval = 1000;
  options.redisOptions.autoResendUnfulfilledCommands = false;
  options.redisOptions.commandTimeout = 40000;
}
const client = new Cluster([{ host: url.hostname, port: Number(url.port) }], options);
client.on("error", () => {});

async function count(key) {
  const replies = async (batch) => (await batch.incr(key).incr(key).exec()).map(([error, count]) => error ?? count);
  const lone = await client.incr(key);
  const batches = [...(await replies(client.pipeline())), ...(await replies(client.multi()))];
  const together = await Promise.all([client.incr(key), client.incr(`${key}:other`)]);
  return [lone, ...batches, ...together].join(" ");
}

(async () => {
  for await (const key of readline.createInterface({ input: process.stdin })) {
    let step = "SET";
    try {
      if (key.startsWith("count ")) {
        console.log(await count(key.split(" ")[1]));
        continue;
      }
      await client.set(key, key);
      step = "MULTI";
      const [, [, total]] = await client.multi().set(`count:${key}`, 1).incr(`count:${key}`).exec();
      step = "GET";
      const value = await client.get(key);
      console.log(value === key && total === 2 ? "ok" : `wrong: ${value} ${total}`);
    } catch (error) {
      console.log(`failed: ${step}: ${error.message}`);
    }
  }
  client.disconnect();
})();
