// node.js ioredis|ioredis-5|redis[/nameless|/resp2] URL NAME WAYS SEED SCANNED: a busy client for hand_overs.py.
const [setup, url, name, ways, seed, scanned] = process.argv.slice(2), [kind, variant] = setup.split("/");
const { existsSync } = require("node:fs"), disableClientInfo = variant == "nameless";
const library = require(kind), { hostname: host, port, password, protocol } = new URL(url);
const isEncrypted = protocol === "rediss:";
const SIZES = { idle: 1, lone: 1, pipeline: 200, transaction: 10, scan: 0, stream: 1000, burst: 4, once: 4, mixed: 2 };
const sleep = ms => new Promise(done => setTimeout(done, ms));
const report = fields => console.log(JSON.stringify(fields));

const ioredis = () => {
  const client = new library.Cluster([{ host, port: +port }], { redisOptions: { password, disableClientInfo, ...isEncrypted && { tls: {} } } }).on("error", () => {});
  return {
    client,
    async batch(isAtomic, keys) {
      const batch = keys.reduce((batch, key) => batch.incr(key), isAtomic ? client.multi() : client.pipeline());
      return (await batch.exec()).map(([error, reply]) => error ?? reply);
    },
    once: (key, token) => client.call("ONCE", key, token, "INCR", key),
    async scan() {
      const pages = await Promise.all(client.nodes("master").map(node => node.scanStream({ match: "scanned:*", count: 50 }).toArray()));
      return pages.flat(2);
    },
  };
};

const nodeRedis = async () => {
  const client = await library.createCluster({ rootNodes: [{ url }], ...variant == "resp2" && { RESP: 2 }, defaults: { password, disableClientInfo, ...isEncrypted && { socket: { tls: true } } } }).on("error", () => {}).connect();
  return {
    client,
    batch(isAtomic, keys) {
      const batch = keys.reduce((batch, key) => batch.incr(key), client.multi());
      return isAtomic ? batch.exec() : batch.execAsPipeline();
    },
    once: (key, token) => client.sendCommand(key, false, ["ONCE", key, token, "INCR", key]),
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
  return replies;
}

const together = calls => Promise.all(calls.map(call => call.catch(error => error)));
const describe = error => ({ error: `${error.constructor.name}: ${error.message}`.slice(0, 200) });

// A call that failed may or may not have counted, but the others on its key must still rise.
function hasFall(keys, replies) {
  const last = {};
  return replies.some((reply, place) => !(reply instanceof Error) && (last[keys[place]] ?? 0) >= (last[keys[place]] = reply));
}

// Each INCR must give the next number. After one that doesn't, it goes on with new keys.
async function work({ client, batch, once, scan }, way, number) {
  const worker = `${way}.${number}`;
  let state = +seed + number, reported = 0, era = 0, calls = {};
  const random = () => (state = state * 48271 % 0x7fffffff) / 0x7fffffff;
  for (;;) {
    await sleep(random() * (way == "lone" ? 20 : 200));
    while (process.env.REST && existsSync(process.env.REST)) await sleep(50);
    // A batch must keep to one slot. Calls that are awaited together need not.
    const isBatch = way == "transaction" || way == "pipeline" && random() < 0.5;
    const prefix = isBatch ? `{${name}:${worker}}` : `${name}:${worker}`;
    const keys = Array.from({ length: SIZES[way] }, () => `${prefix}:${era}:${Math.floor(random() * (["burst", "once", "mixed"].includes(way) ? 1 : 8))}`);
    const wanted = way == "scan" ? [+scanned, +scanned] : keys.map(key => calls[key] = (calls[key] ?? 0) + 1);
    let mishap;
    try {
      const got = way == "scan" ? await scan().then(keys => [new Set(keys).size, keys.length])
        : way == "stream" ? await stream(client, keys)
        : isBatch ? await batch(way == "transaction", keys)
        : way == "once" ? await together(keys.map((key, place) => once(key, `${wanted[place]}`)))
        : way == "mixed" ? await together([batch(true, [keys[0]]).then(([reply]) => reply), client.incr(keys[1])])
        : await together(keys.map(key => client.incr(key)));
      const wrong = wanted.flatMap((number, place) => got[place] == number ? [] : [[place, number, got[place]]]);
      const error = got.find(reply => reply instanceof Error);
      mishap = error ? { ...describe(error), fell: hasFall(keys, got) } : wrong.length && { got: got.slice(0, 8), count: wrong.length, wrong: wrong.slice(0, 8) };
    } catch (error) {
      mishap = describe(error);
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
  const driver = kind.startsWith("ioredis") ? ioredis() : await nodeRedis();
  await driver.client.get("scanned:0");
  ways.split(",").forEach((way, number) => work(driver, way, number));
})();
