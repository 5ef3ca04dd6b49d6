#!/usr/bin/env python3
"""In a hand-over, ioredis with `scaleReads` sees only `UNCERTAIN not run` (docs/clients.md), and keeps each key's order (docs/guarantees.md).

It keeps sending GET and DEL together, for a key that it has just written. Its host enters maintenance. With --control it has no `scaleReads`.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), { hostname: host, port, password } = new URL(process.argv[1]);
// Only a redirect opens a connection to a new primary, and those that load maps make no such check.
const readyCheck = Redis.prototype._readyCheck;
if (process.env.LATE_READY) Redis.prototype._readyCheck = function (done) { setTimeout(() => readyCheck.call(this, done), this.options.readOnly ? 0 : 200); };
const client = new Redis.Cluster([{ host, port: +port }], { scaleReads: process.argv[2], redisOptions: { password } }).on("error", () => {});
setInterval(async () => {
  if (client.slots.some((nodes) => nodes.length > 1)) console.log("replica");
  const key = `key:${Math.random()}`;
  console.log(await client.set(key, "read").then(() => Promise.all([client.get(key), client.del(key)])).then(([it]) => it, () => "failed"));
}, 20);
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    words = ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"], "master" if "--control" in sys.argv else "all"]
    lab.children.append(client := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    time.sleep(4)
    host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    time.sleep(15)
    client.kill()
    seen = collections.Counter(client.stdout.read().split())
    lab.figure = f"the GETs gave {dict(seen)}"
    lab.expect(not seen["replica"], "no slot has a replica to read from")
    lab.expect(seen["read"] and not seen["null"], "no GET saw the DEL after it")
