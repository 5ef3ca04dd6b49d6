#!/usr/bin/env python3
"""A write in ONCE counts exactly once, however often a default client or its application sends it.

redis-py (blocking and asyncio), ioredis and node-redis raise a few counters, some far more than others, and try again after
any error. Gateways die and freeze meanwhile, the cluster shrinks and grows, and every pod is deleted. Each counter must
give every number from 1 to its end to exactly one token.

FAULTS is how many gateways die or freeze, and SEED picks them. With --control none does. --plain leaves ONCE out, and must fail.
"""

import asyncio
import itertools

import redis
import redis.asyncio
from harness import *

FAULTS, SEED = int(os.environ.get("FAULTS", "20")), int(os.environ.get("SEED", "1"))
PLAIN = "--plain" in sys.argv
KEYS = [f"counter:{n}" for n in range(40)]
ERRORS = (redis.RedisError, redis.exceptions.RedisClusterException, OSError)
NODE = """
const [url, plain] = [new URL(process.argv[1]), process.argv[2] == "True"], { password } = url;
let stop = false;
process.stdin.on("end", () => (stop = true)).resume();
async function caller(name, send) {
  for (let n = 0; !stop; n++) {
    const key = "counter:" + (Math.floor(41 ** Math.random()) - 1);
    const words = ["ONCE", key, name + ":" + n, "INCR", key].slice(plain ? 3 : 0);
    let count;
    while (!(count = await send(key, words).catch(() => 0))) await new Promise((go) => setTimeout(go, 50));
    console.log(name, key, count);
  }
}
const io = new (require("ioredis").Cluster)([{ host: url.hostname, port: url.port }], { redisOptions: { password } });
const node = require("redis").createCluster({ rootNodes: [{ url: url.href }], defaults: { password } });
[io, node].forEach((client) => client.on("error", () => {}));
node.connect().then(() => Promise.all([0, 1, 2, 3].flatMap((n) => [
  caller("ioredis/" + n, (key, words) => io.call(...words)),
  caller("node-redis/" + n, (key, words) => node.sendCommand(key, false, words)),
]))).then(() => process.exit());
"""


def lots(name):
    """Lone writes and pipelines, until it is time to stop."""
    tokens = (f"{name}:{n}" for n in itertools.count())
    while not stop.is_set():
        keys = random.choices(KEYS, [1 / (n + 1) for n in range(len(KEYS))], k=random.choice([1, 1, 8]))
        yield [("ONCE", key, next(tokens), "INCR", key)[3 * PLAIN :] for key in keys]


def send(client, lot):
    if len(lot) == 1:
        return client.execute_command(*lot[0])
    pipeline = client.pipeline()
    for words in lot:
        pipeline.execute_command(*words)
    return pipeline.execute()


def note(name, lot, replies):
    counts.extend((name, words[1], count) for words, count in zip(lot, replies if len(lot) > 1 else [replies]))


def blocking(name):
    client = redis.RedisCluster.from_url(url)
    for lot in lots(name):
        while True:
            try:
                note(name, lot, send(client, lot))
                break
            except ERRORS:
                time.sleep(0.05)


async def awaiting(name):
    client = redis.asyncio.RedisCluster.from_url(url)
    for lot in lots(name):
        while True:
            try:
                note(name, lot, await send(client, lot))
                break
            except ERRORS:
                await asyncio.sleep(0.05)
    await client.aclose()


with Lab() as lab:
    signal.alarm(150 + 3 * FAULTS)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=12)
    url, stop, counts = lab.json("endpoint", "db")["url"], threading.Event(), []
    callers = [threading.Thread(target=blocking, args=(f"redis-py/{n}",), daemon=True) for n in range(4)]
    callers += [threading.Thread(target=asyncio.run, args=(awaiting(f"asyncio/{n}"),), daemon=True) for n in range(4)]
    [one.start() for one in callers]
    output = lab.root / "node.out"
    node = subprocess.Popen(["node", "-e", NODE, url, str(PLAIN)], stdin=subprocess.PIPE, stdout=output.open("w"))
    lab.children.append(node)

    draw, faults, members = random.Random(SEED), 0, 6
    for turn in itertools.takewhile(lambda _: faults < FAULTS, itertools.count(1)):
        # Slow syncs keep writes under way, so that the faults meet some.
        lab.ebb("chaos", "slow", "all", "--disk", "10ms", check=False)
        time.sleep(1 + draw.random())
        if turn % 2 == 0:
            members = 9 - members
            lab.scale(members, "--yes")
        if turn % 4 == 0:
            lab.ebb("delete", "pods", "--all")
        gateways = [f"{host}/gateway" for host in draw.sample(sorted(lab.get("hosts")), draw.randint(1, 6))]
        faults += len(gateways)
        if "--control" in sys.argv:
            continue
        if draw.random() < 0.3:
            lab.ebb("chaos", "freeze", *gateways)
            time.sleep(draw.choice([1, 6]))
            lab.ebb("chaos", *(["heal"] if draw.random() < 0.7 else ["kill", *gateways]))
        else:
            lab.ebb("chaos", "kill", *gateways)
    lab.converges(60, members)
    stop.set()
    node.communicate()
    [one.join() for one in callers]

    counts += [(name, key, int(count)) for name, key, count in map(str.split, output.read_text().splitlines())]
    ends = Client(url).insist([("GET", key) for key in KEYS], time.monotonic() + 10)
    given = {key: sorted(count for _, of, count in counts if of == key) for key in KEYS}
    wrong = [key for key, end in zip(KEYS, ends) if given[key] != list(range(1, int(end or 0) + 1))]
    by_client = collections.Counter(name.split("/")[0] for name, _, _ in counts)
    lab.figure = f"{len(counts)} writes counted {sum(int(end or 0) for end in ends)} times, through {faults} faults"
    lab.expect(len(by_client) == 4, f"every client wrote: {dict(by_client)}")
    lab.expect(not wrong, f"each counter gave each number once {wrong or ''}")
