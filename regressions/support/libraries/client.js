// Answers the lines that wrong/every_library.py describes, with ioredis or node-redis.
const isIoredis = process.argv[2] !== "redis";
const [library, url] = [require(process.argv[2]), new URL(process.argv[3])];
const { hostname: host, password } = url;
const client = isIoredis
  ? new library.Cluster([{ host, port: Number(url.port) }], { redisOptions: { password } })
  : library.createCluster({ rootNodes: [{ url: url.href }], defaults: { password } });
client.on("error", () => {});

const masters = () => (isIoredis ? client.nodes("master") : Promise.all(client.masters.map((it) => client.nodeClient(it))));
const actions = {
  incr: (key) => client.incr(key),
  pay: (key) => Promise.all([client.set(key, "pending"), client.set(key, "paid")]),
  async scan(pattern) {
    const found = [];
    for (const node of await masters()) {
      const pages = isIoredis ? node.scanStream({ match: pattern }) : node.scanIterator({ MATCH: pattern });
      for await (const keys of pages) found.push(...keys);
    }
    return found.join(" ");
  },
  async count() {
    const sizes = await Promise.all((await masters()).map((node) => (isIoredis ? node.dbsize() : node.dbSize())));
    return sizes.reduce((sum, size) => sum + size, 0);
  },
};

(async () => {
  await (isIoredis ? client.ping() : client.connect());
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const [action, word] = line.split(" ");
    console.log(await actions[action](word).then(String, (error) => `failed: ${error.message}`));
  }
  process.exit();
})();
