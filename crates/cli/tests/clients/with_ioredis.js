// Sets each key that arrives on standard input, reads it back, and prints `ok` or what went wrong.
const readline = require("node:readline");
const { Cluster } = require("ioredis");

const url = new URL(process.env.EBB_URL);
const options = { redisOptions: { username: url.username, password: url.password } };
if (process.argv[2] === "safe") {
  // The settings in docs/clients.md.
  options.retryDelayOnFailover = 0;
  options.slotsRefreshInterval = 1000;
  options.redisOptions.autoResendUnfulfilledCommands = false;
  options.redisOptions.commandTimeout = 15000;
}
const client = new Cluster([{ host: url.hostname, port: Number(url.port) }], options);
client.on("error", () => {});

(async () => {
  for await (const key of readline.createInterface({ input: process.stdin })) {
    let step = "SET";
    try {
      await client.set(key, key);
      step = "MULTI";
      const [, [, count]] = await client.multi().set(`count:${key}`, 1).incr(`count:${key}`).exec();
      step = "GET";
      const value = await client.get(key);
      console.log(value === key && count === 2 ? "ok" : `wrong: ${value} ${count}`);
    } catch (error) {
      console.log(`failed: ${step}: ${error.message}`);
    }
  }
  client.disconnect();
})();
