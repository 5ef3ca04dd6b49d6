#!/usr/bin/env python3
# Expected to fail
"""After a finalized upgrade, a client that reads from replicas keeps each key's order (docs/guarantees.md).

node-redis with `useReplicas` and ioredis with `scaleReads` connect to EBB_PREVIOUS, and stay through the upgrade.
Each keeps sending DEL and GET together, for a key that it has just written. With --control they start after the upgrade.
"""

import harness
from harness import *

NEW = EBB
CLIENTS = """
const Redis = require("ioredis"), { createCluster } = require("redis");
const url = process.argv[1], { hostname: host, port, password } = new URL(url);
const work = (name, client) => setInterval(async () => {
  const key = `key:${Math.random()}`;
  console.log(name, await client.set(key, "read").then(() => Promise.all([client.del(key), new Promise(setImmediate).then(() => client.get(key))])).then(([, it]) => it, () => "failed"));
}, 40);
work("ioredis", new Redis.Cluster([{ host, port: +port }], { scaleReads: "all", redisOptions: { password } }).on("error", () => {}));
createCluster({ rootNodes: [{ url }], useReplicas: true, defaults: { password } }).on("error", () => {}).connect().then((it) => work("node-redis", it));
"""
seen = collections.Counter()


def start():
    lab.children.append(child := subprocess.Popen(["node", "-e", CLIENTS, url], stdout=subprocess.PIPE, text=True))
    threading.Thread(target=seen.update, args=[map(str.strip, child.stdout)], daemon=True).start()
    time.sleep(4)


with Lab() as lab:
    signal.alarm(240)
    harness.EBB = shutil.copy(os.environ["EBB_PREVIOUS"], lab.root / "ebb")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    if "--control" not in sys.argv:
        start()
    lab.say(f"before the upgrade: {dict(seen)}")
    for flags in [("--to", NEW), ("--finalize",)]:
        lab.ebb("upgrade", *flags)
        lab.ebb("wait", "--all", "--timeout", "90s")
    harness.EBB = NEW
    if "--control" in sys.argv:
        start()
    time.sleep(15)
    seen.clear()
    time.sleep(15)
    lab.figure = f"15 to 30 s after it was finalized, the GETs gave {dict(seen)}"
    lab.expect(seen and not any(line.endswith("read") for line in list(seen)), "each GET saw the DEL before it")
