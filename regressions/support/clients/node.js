// node.js ioredis|redis URL NAME WAYS SEED SCANNED: a busy client for hand_overs.py.
const [kind, url, name, ways, seed, scanned] = process.argv.slice(2);
const library = require(kind), { hostname: host, port, password, protocol } = new URL(url);
const isEncrypted = protocol === "rediss:";
const SIZES = { idle: 1, lone: 1, pipeline: 200, transaction: 10, scan: 0, stream: 1000 };
const sleep = ms => new Promise(done => setTimeout(done, ms));
const report = fields => console.log(JSON.stringify(fields));

const ioredis = () => {
  const client = new library.Cluster([{ host, port: +port }], { redisOptions: { password, ...isEncrypted && { tls: {} } } }).on("error", () => {});
  return {
    client,
    async batch(isAtomic, keys) {
      const batch = keys.reduce((batch, key) => batch.incr(key), isAtomic ? client.multi() : client.pipeline());
      return (await batch.exec()).map(([error, reply]) => { if (error) throw error; return reply; });
    },
    async scan() {
      const pages = await Promise.all(client.nodes("master").map(node => node.scanStream({ match: "scanned:*", count: 50 }).toArray()));
      return pages.flat(2);
    },
  };
};

const nodeRedis = async () => {
  const client = await library.createCluster({ rootNodes: [{ url }], defaults: { password, ...isEncrypted && { socket: { tls: true } } } }).on("error", () => {}).connect();
  return {
    client,
    batch(isAtomic, keys) {
      const batch = keys.reduce((batch, key) => batch.incr(key), client.multi());
      return isAtomic ? batch.exec() : batch.execAsPipeline();
    },
    async scan() {
      const keys = [];
      for await (const page of client.scanIterator({ MATCH: "scanned:*", COUNT: 50 })) keys.push(...page);
      return keys;
    },
  };
};

// A call each few milliseconds, none of which waits for another.
async function stream(client, keys) {
  const calls = [], waits = [];
  const trace = setInterval(() => console.error(
    `${name}: a slow stream has sent ${calls.length} and had ${waits.length} replies, which took up to ${Math.max(...waits)} ms`), 10000);
  for (const key of keys) {
    const sent = Date.now();
    calls.push(client.incr(key).catch(error => error).finally(() => waits.push(Date.now() - sent)));
    await sleep(4);
  }
  const replies = await Promise.all(calls);
  clearInterval(trace);
  return replies.map(reply => { if (reply instanceof Error) throw reply; return reply; });
}

// Each INCR must give the next number. After one that doesn't, it goes on with new keys.
async function work({ client, batch, scan }, way, number) {
  const worker = `${way}.${number}`;
  let state = +seed + number, reported = 0, era = 0, calls = {};
  const random = () => (state = state * 48271 % 0x7fffffff) / 0x7fffffff;
  for (;;) {
    await sleep(random() * (way == "lone" ? 20 : 200));
    // A batch must keep to one slot. Calls that are awaited together need not.
    const isBatch = way == "transaction" || way == "pipeline" && random() < 0.5;
    const prefix = isBatch ? `{${name}:${worker}}` : `${name}:${worker}`;
    const keys = Array.from({ length: SIZES[way] }, () => `${prefix}:${era}:${Math.floor(random() * 8)}`);
    const wanted = way == "scan" ? [+scanned, +scanned] : keys.map(key => calls[key] = (calls[key] ?? 0) + 1);
    let mishap;
    try {
      const got = way == "scan" ? await scan().then(keys => [new Set(keys).size, keys.length])
        : way == "stream" ? await stream(client, keys)
        : isBatch ? await batch(way == "transaction", keys)
        : await Promise.all(keys.map(key => client.incr(key)));
      const wrong = wanted.flatMap((number, place) => got[place] == number ? [] : [[place, number, got[place]]]);
      mishap = wrong.length && { count: wrong.length, wrong: wrong.slice(0, 8) };
    } catch (error) {
      mishap = { error: `${error.constructor.name}: ${error.message}`.slice(0, 200) };
    }
    if (mishap) {
      report({ worker, ...mishap, calls });
      [era, calls] = [era + 1, {}];
    } else if (Date.now() > reported + 200) {
      reported = Date.now();
      report({ worker });
    }
    if (way == "idle") await sleep(10000);
  }
}

(async () => {
  const driver = kind == "ioredis" ? ioredis() : await nodeRedis();
  await driver.client.get("scanned:0");
  ways.split(",").forEach((way, number) => work(driver, way, number));
})();
